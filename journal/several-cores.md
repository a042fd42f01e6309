# One vehicle on several cores

**Problem.** A long soak flew on one core, however many were idle ([the table](where-the-time-goes.md)). The aim on four cores was 1.8 times 0.7.0 in one process, and 1.6 with a process for each node.
A fleet, a campaign or a busy machine was to lose nothing.

**What makes it hard.** The bus cannot go on until a batch of turns is answered, and Kestrel-9 has 5,900 batches a second, of 2.1 turns each. So little can run side by side, and each wait lasts microseconds.

## The design

| part | what it does |
| --- | --- |
| `link/hands` | In one process, each other core has a thread that owns some of the nodes. |
| `link/feeder` | Between turns that thread lets its nodes hear the log as the bus writes it. This is the work that really runs side by side. |
| `link/deputies` | With processes, the nodes are pinned to the other cores. A thread on each spins, rings the bells there and yields, since waking a halted core takes longer than a turn. Nodes and programs are unchanged. |
| `Sequencer::go_on` | The bus sorts, records and checks in steps of a microsecond, while it waits. |
| `sim/spreading`, `sim/spare_cores` | When to take cores, and when to give them back. |

Nothing in the history may depend on how far a node has heard ahead. Three rules see to that.

- The *horizon* stops before the last report that all nodes hear, since the bus still writes that one's count of computers' reports.
- The horizon moves only between batches. So no node is fed while the bus reads its reply, and no line is copied.
- A node whose stack is alarmed hears no further, since what it then does depends on the turn's first command time.

## Options

| option | verdict |
| --- | --- |
| A study's prototype: a further thread for the record, with the lines sent to it in parcels | 1.6 to 1.8 in one process. It took one of four cores for a tenth of the work, raced on the log, and left out plants, segments, CAN FD and anything that reads the checker during a run. It is `experiments/speed/clerk-and-parcels.patch`. |
| **The bus keeps the record while it waits** | Taken. Observers stay on one thread, and are told the same things in the same order. |
| Threads fire timers while the bus finishes the frame | The study measured no gain on four cores. |
| Any thread takes any node, under a lock | Not built. A node's state would change cores at each turn, and the bus would do all the acting. |
| The bus rings bells on other cores itself | Not built. It costs the bus an interrupt between cores for each turn. |
| Judging a busy machine by its load alone | It misses quotas, shared hardware threads and a slow disk. The loss of speed shows them all, so idleness only decides when to try. |

## Figures

Wall seconds for ten seconds of `mission.toml`, start-up included, on a virtual AMD EPYC that ran nothing else. The builds were trained. These are all three runs of each, from before the cores were limited to four.
0.7.0 took 1.37 s in one process (1.24 to 1.65, six runs) and 2.97 s with processes (2.74 to 3.19). [The manual](../docs/speed.md) has the final comparison, in which the aim is just met with processes, and missed in one.

| | one process | a process for each node |
| --- | --- | --- |
| 1 core | 1.27, 1.41, 1.32 | 2.61, 2.74, 2.56 |
| 2 cores | 1.27, 1.24, 1.33 | 2.50, 2.62, 2.22 |
| 3 cores | 0.88, 1.06, 0.74 | 1.78, 2.07, 1.69 |
| **4 cores** | 0.77, 0.93, 0.75 | 1.64, 1.77, 1.65 |
| 6 cores | 0.87, 0.83, 0.91 | 1.60, 1.65, 1.56 |
| `--cores 8` | 0.77, 0.84, 0.79 | 1.65, 1.59, 1.56 |
| `--cores 4` | 0.74, 0.75, 0.74 | 1.73, 1.73, 1.73 |
| The same, without hearing ahead | 1.07, 1.18, 1.26 | |
| The same, with the record kept at once | 0.82, 0.90, 0.95 | 1.71, 1.95, 2.12 |
| 4 cores, with the disks in memory | 0.60, 0.60, 0.62 | 1.51, 1.68, 1.66 |

So hearing ahead gains 1.6 by itself, and the record in steps 1.2 in one process and 1.1 with processes. Two cores gain next to nothing, and more than four under a tenth, so a run takes three or four by itself.
A thread that spins through a sync, in place of sleeping, gains 1.03 (0.99 to 1.13, nine pairs).

## What stands in the way

Thirty days in a day is 0.33 s for this flight.

- **In one process**, a batch takes about 10 µs, of which the bus works for 4. The rest is the node's `act`, which cannot begin before the last frame has ended, and about eight transfers of a cache line.
  The threads are idle for two thirds of the time, so more of them do not help.
- **The disk** adds 0.15 s. A simulated sync lasts 5 ms, which at 16 times real time is 0.3 ms, and five real ones take about twice that.
- **With processes** the bus waits for 70% of the time. Each turn still begins with a wake, a switch, a cold cache and the frames since the last turn.
  The deputy could wake the node whose timer is next, and let it spin. That was not built. A computer's turn cannot be foreseen, and each wrong guess costs a switch, so we estimate under a tenth on four cores.
  A user's program must not hear ahead either, or the moment at which its failure is noticed would depend on the host.

## Checks

Under ThreadSanitizer, the mission with `--cores 3` gives no report, in one process or with a process for each node. To repeat that, configure with `-DCMAKE_CXX_FLAGS=-fsanitize=thread`, and run under `setarch -R`.
It once reported the reuse of a deputy's slots, which was ordered only through a node's process. The bus now orders that itself.
433 stored and random runs are identical with `--cores 2`. The system tests of hosting passed on a build that took and gave up a second core every 70 ms.
`tests/sim/hands_test.cpp` changes the number of threads every 7 ms through crashes, a pause and a power cycle, and requires that observers are told the same.
