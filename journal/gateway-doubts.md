# Forgetting only at the other's word

## The problem

[Counting each frame once](gateway-gaps.md) let a gateway forget frames by a rule: it was the junior, or it had gone first, or the log had explained as many frames. Each rule assumed that the other gateway had heard the same frames, and would tell of them.
Testers (models) found five inputs on which that was false. A sweep that knows who heard each frame then showed that about one run in ten with three faults told too few, and so did 0.8.0.

**The invariant: a gateway forgets a frame only once the log has it, or has the other gateway's word for it.** Without that word it tells, so a second fault makes a gap too large and not too small.

## The mechanism

What a gateway gives up while it does not see the log is *in doubt*. It reports its absence whenever it is paired and has doubts, junior or not. The other answers with its *silences*, in which a frame of some stream would have fitted, and then reports the rest as *covered*.
It says that only when everything that it heard of that time is in the log. The asker counts its own frames inside each silence and before the other's start. If no answer can come, it counts them all.

| option | verdict |
| --- | --- |
| Give a refused report's count back as the gateway's own | It cures one input. A cut-off computer then tells of readings that the other passed on, unless the count keeps its two kinds apart, as it now does. |
| Each states the count and hash sum of what it has put in the log | Reasoned, and not built. It needs no clocks, but a report for each stream at each return. After a reboot or a full queue the sums never agree, and unequal sums do not say who missed what. |
| Compare one count of all frames between two instants | Reasoned. A frame at either instant makes a false gap after a single fault. |
| Read the missed stretch of the log | Still not built. It alone would be exact after the other's crash, but it does not say what only this gateway heard. |
| **Silences, by time** | Taken. A steady stream has none, so a return costs two reports. A device that stopped is a silence at both, and makes no gap. |

A member's full queue is still explained by the controller's count, since only that shows that no device had stopped. But only frames from the time of the overrun now explain it.

## Measured

`experiments/gateway_gaps.py OLD NEW --seeds 200` on fresh seeds: from 21000 with `--faults 1`, and with `--faults 3` from 20000 (`--lone`), 22000 (`--mix outages`) and 23000 (`--mix overruns`). Cells count runs of 200.
The first column of "too few" is of frames that a surviving gateway's software heard, and a run can count twice there. The second is of frames that only the full queue of an excluded gateway had.

| faults | build | too few | too few behind a long stall | a gap with no loss | too high |
| --- | --- | --- | --- | --- | --- |
| one | 0.8.0 | 0 | 0 | 2 | 13 |
| | before | 0 | 0 | 0 | 1 |
| | now | 0 | 0 | 0 | 1 |
| three of any kind | 0.8.0 | 16 | 7 | 5 | 44 |
| | before | 17 | 7 | 0 | 17 |
| | now | 0 | 1 | 3 | 21 |
| outages, cuts and deafness | 0.8.0 | 21 | 0 | 4 | 89 |
| | before | 26 | 0 | 0 | 17 |
| | now | 0 | 0 | 0 | 21 |
| stalls, deafness and leaves | 0.8.0 | 21 | 14 | 6 | 21 |
| | before | 21 | 15 | 3 | 8 |
| | now | 0 | 2 | 6 | 14 |

One rule came after that table: what a member has thinned from a babble stays its own to tell. A campaign on `pair.toml` had shown the need in 1 run of 600.

## What failed on the way

- The time of a refused reading was estimated from its stream's period. For a rare stream that fell before the other gateway's start, and made a false gap. It is now the frame's own time.
- Silences were reported only when the reports had their whole burst. Beside commands that need licences they never had, so the answer took until the run's end.
- Frames behind a long stall were presumed inside any silence that was still open. One stall then gave a wavering stream a false gap.
- The oldest runs were merged first, so a wavering stream's harmless pauses pushed its real silence out.
- We took it that a reading's outcome comes before its gateway is back. After a restart of the group it can wait for a computer that is away. The new checker showed that in 6 of 1,200 campaign runs. A gateway now covers nothing while such an outcome is open, and counts the reading as lost after 400 ms.

## What it costs

- Two reports at each return of a gateway that heard frames meanwhile, and one for each silence. A device that sends on change has up to 16 of those, which go at half of the reports' rate.
- If the other gateway fails before it has answered, the whole absence is told as lost. That is a few milliseconds of risk for steady streams, and up to a second for others.
- A gateway that was out while the other rebooted counts what that one had passed on before. It used to count nothing, not even the frames of the reboot.
- A gateway needs 1,768 bytes for each stream on a 64-bit host, where it needed 1,064.

## What is left

- `gaps-count-too-many` and `overrun-gap-is-an-estimate`. Reading the missed log would cure the first.
- `unsteady-stream-behind-a-long-stall`. To presume frames of a stream that keeps no pace would give a device that sends on change a false gap at each long stall.
- `babble-hides-a-silence`, which 2 of 1,200 campaign runs on `pair.toml` met. A silence is measured against the period, though a babble's frames come far closer. Next, measure it against the step of the run before it.
- A gateway remembers 16 runs of a stream. One that skips more often than that in a single absence can hide the other's oldest silence.
- If the standby is deaf during a member's overrun, and that member is deaf from the instant that it wakes, later readings can still explain the overrun.
