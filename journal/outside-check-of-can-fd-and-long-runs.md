# An outside check of CAN FD, long runs, gateways and stock adapters

A model that wrote none of this code listed what the manual promises for each part, read the code behind those promises, and aimed faults at it.
It judged the runs from `kestrel history`, `kestrel log` and the diaries of C, C++ and Python programs, with checkers of its own.

| promise | how it was tried | result |
| --- | --- | --- |
| CAN FD delivers no wrong bytes. | 1,759 triple flips, most near stuff bits, the control field, the length code or the CRC, and 1,181 frames turned into other valid frames, at random rates and sizes | None was delivered. |
| `--eager` and `--every-bit` change nothing on CAN FD. | Over 500 of those and other faulty runs | The histories were equal. |
| The lander keeps every promise. | All 36 scripts of `tests/outside`, on real processes | All held. |
| The proved bounds hold at 4 Mbit/s. | A short `adversary --proof` for each class and for removal, on the lander and Kestrel-9 | None was beaten. The nearest was 90% of its bound. |
| Disks can be replaced at the promised pace. | Each swap was moved, by bisection, to the earliest time that passes no stated limit, mostly beside one repeating fault. | **Data was lost** in 4 of 141 plans on CAN FD and 8 of 55 on the classic bus, always beside a repeating fault. With twice the time and 100 ms more, 2 of 165 still lost some. |
| The veto stops a frame that is read as another stream's. | 703 such misreadings on four classic vehicles | **41 were delivered.** |
| `--keep` changes no verdict. | Twin runs with and without it, in up to three parts, and kills while a volume was begun | The summaries were equal. |
| No breach is forgotten. | A loss of accepted messages, and then enough time for the retention limit to pass it | **The run passed,** as it did in 0.5.0. That is fixed, apart from the cases in the known issues. |
| Earlier releases' runs open and resume. | Each stored run, resumed twice with `--keep` | Nothing was lost. |
| A gateway makes nothing up, and loses or repeats only what its page says. | Over 1,000 random segments | One case of reordering was missing from the page. |
| Stock adapters keep the promises. | About 300 runs on real processes | Nothing was lost or wrong. Steady bit errors can exclude a healthy node. |
| The pool gives one machine's results. | A storm, and a fleet with CAN FD, a segment and `--keep` whose worker died | It did. |

## Why the veto still fails

The cure had been tried only with every receiver misreading, on one vehicle. Three sorts remain. The causes come from traces and from reading, and no cure has confirmed them.

- With three computers, both vouches can go before the objection. The node whose stream was imitated has read the frame rightly, and has by then decided to say nothing.
- If one sender has both streams, its later frames are void where the first was misread. The readers then have fewer of its frames than its veto counts, which they take for a missed frame.
- With 48 nodes, over 40 bystanders may each send a veto. The message is sometimes delivered all the same, which was not traced.

## What found the bugs

Random faults found none of the three worst. The forgotten loss needed a run long enough to seal a segment of the log, since nothing is dropped before that. The first aimed runs were too short, and wrongly suggested that all was well.
