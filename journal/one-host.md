# One host for the simulator and the firmware

**Problem.** `Software`, in the simulator, and `Runner`, in firmware, each had their own submits, timer, fetches and leaving. Campaigns ran only the first. Four bugs
in `bugs/firmware-*` were in the second alone. Reading the two side by side showed further differences: the firmware put a fetch behind later submits, told a node
that had left about its buses, and allowed a timer twice the leeway.

**Choice.** Both derive from `node::ApplicationHost`, which is freestanding and has the simulator's rules. What differs goes through six virtual functions: the simulator
throws where a board traps, writes the record, and holds submits while a node sleeps.

| option | why not |
| --- | --- |
| Run `Runner` itself in the simulator, on a simulated `Board`. | It blocks in `Board::wait` and takes each event as it comes. The simulator's speed comes from turns that work through many events late. Not built. |
| A template over the platform, with no virtual calls. | The calls are made once for each submit or timer, and not for each frame. Not built. |
| Give the simulator the firmware's queue of 1 KiB. | Programs that submit more in one callback would be refused, which changes their histories. The queue is the same code, and the simulator grows its memory. |
| Put the shared code in `.cpp` files. | Every port's list of sources would change. It is in headers. |

**Checked.** `scripts/compare_histories.py` found 708 of 708 runs identical in frames, histories and disks. The closed-loop computer still makes the same calls on a Cortex-M4 as in the simulator.

**Cost.** That computer takes 124.5 kB of flash, against 123.0, together with [`on_no_time`](bugs/time/timer-fires-early-after-a-slow-start.md). The stack alone is unchanged.
