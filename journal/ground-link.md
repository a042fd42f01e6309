# Commanding a fleet from the ground

**Problem.** Nothing could send a running vehicle a message. A trial team disguised its commands as plant values, and those that it sent by UDP were missing from a replay that still passed.
One `inject` into a fleet landed at vehicle times 46 s apart.

## A command is an injection

Injections already have a vehicle time, are synced before they strike, and are replayed. So a command is the fault kind `send`.

| question | options | choice |
| --- | --- | --- |
| How do up to 256 bytes reach a node? | In `Turn`, which every turn would then copy. Or in the event log, eight bytes a report. | The log. No other turn pays. |
| Is the sender's program told the outcome? | Yes, or no. | No. A program that keeps its open messages by number would fail on one that it never made. |
| Does the record get a `fault` line? | Yes, or only the `submit`. | Only the `submit`. The checker takes any fault as the end of "without faults". |
| How is a `ground` stream planned? | As declared, or as sporadic. | Sporadic, and never as a sign of life. A periodic one would have had its node called on every beat. |
| What if `apid = 100` meets stream number 100? | Refuse the file, or move the default. | Move it. Kestrel-9 has 108 streams, so the first example would have been refused. |

The first version forgot `adversary`, which then left such streams' load out. A model tester found that.

`wait_for` could have stepped 10 ms and read the history, which costs two processes a step, and the history lags by a frame. Instead the bus looks once a millisecond, and returns all that was delivered
from the match to the stop. Without those later lines, a wait for one stream and then another missed a message of the same batch.

## The link

The record is up to 70 ms behind the bus, so the link takes each node's lines as its turn brings them, and the bus catches that node up at each visit. That changes no history.
The link's commands are journalled in batches, and are not kept among the run's intrusions: at 100 a second those would take 2 GB a day.

A machine that stalls bunches commands that the ground had spaced properly, and the sender would refuse them as over their rate. So the bus spaces them again, for a second at most.

Debian and conda-forge have no XTCE reader or schema, and no Yamcs. So the XTCE is checked by a reader in the tests, which a model wrote with the exporter, and by `xmllint`.
Yamcs's published source gave two facts: an argument's calibrator is applied from value to raw, and a little-endian field counts its bits from a byte's lowest.

## Lockstep

| option | verdict |
| --- | --- |
| A barrier at each window | The last vehicles of each round leave cores idle. Not built. |
| **A sliding window in shared memory** | Taken. A vehicle that must wait is woken once it can run for half the window. |
| A held vehicle holds the fleet | A breakpoint would stop nineteen others for good. |
| It is dropped for good | Its commands would never again strike with the others'. |
| **It is dropped, and the others wait while it catches up** | Taken. |

Paced vehicles share one origin on the wall clock. With one each, a vehicle that started early would press on the window for the whole flight.

## What it took

`bench/ground.py` ran at full size five times, and in each every command had one true outcome. Four were on a borrowed machine of 16 cores ([why](sharing-cores.md#keeping-time)).

| run | median from command to accept | worst lag |
| --- | --- | --- |
| The busy development machine, 10 s | 113 ms | 22 s |
| 12 cores, 10 s, with the old leases | 27.6 ms | 1.3 s |
| The same, with the first queue by lag | 25.6 ms | 0.6 s |
| 14 cores, two of them shared with the link and the ground program, 20 s | 36.8 ms | 7.4 s |
| 13 cores, 20 s, with the queue as it is | 28.3 ms | 2.6 s |

The aim was 30 ms on a paced vehicle. One vehicle had 23.5 ms at 5 commands a second. At 25 a second, on a stream of 50, it had 34.6 ms, which includes their spacing. The protocol takes 20 to 24 ms of that, from the submit to the accept.

| gap, on the busy machine | before | after |
| --- | --- | --- |
| `sim.step(0)`, which started `kestrel step`, and now asks the bus itself | 11.6 ms | 0.06 ms |
| `wait_for`, for each message of the valve that it looks at | 16 ms | 5 ms |
| A replay of 13,472 commands, which synced its journal for each, and now does so once | 11.5 s | 1.1 s |
| 2,000 commands a second to one small paced vehicle: worst lag, in two runs each | 8.5 and 7.1 s | 80 and 120 ms |

The last came from a sync at every visit, which took longer than the millisecond between visits. Now one sync covers all that is due in the next 15 ms, each at its own time, and the next waits for four times as long as that took.
A first version counted that pause only on the wall clock, and a fast unpaced run flew to its end meanwhile. So it also ends after 10 ms of vehicle time.

The link spends about 6 µs on a packet. UDP segmentation offload might lessen that, but needs runs of equal sizes, and a capture would show the packets joined. It was not built.

**A failure.** A sixth run at full size, on the busy machine, ended an accepted command as `unknown`. The link had fallen behind, the outcome waited behind telemetry, and the bus gave up half a second after the flight.
Now outcomes go first, and the bus waits for as long as the link keeps reading. A seventh run there passed every check of its answers, with a median of 160 ms.
