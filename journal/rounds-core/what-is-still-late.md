# What is still late

**Problem.** Of 90,000 campaign runs, 825 broke Timeliness or Recovery. Marking repeats as [hearsay](hearsay.md) had raised late deliveries from 329
to 398, late flags from 228 to 302 and refusals from 253 to 290. Accepts and rejoins had not moved. We sorted failing runs by what filled each bus in the
50 ms before the breach, by the faults in force, and by whether the vehicle fails without any.

## The rise

A relay used to be the sender's own frame, and merged with it. Now it is long, and outranks that frame. So a busy sender that was a little behind on one
bus passed for cut off, all its messages went there twice, and that kept it behind. Many of the other new failures were urgent messages after a
crash or restart. We did not trace those.

| each adds to the last | of 90 failing seeds with a node off one bus |
| --- | --- |
| before | 79 |
| No relay of a slow message while its sender's bus is known to join everybody | 72 |
| A sender whose own frames still get through is not cut off | 54 |

## Other cures

| kind | rule | evidence |
| --- | --- | --- |
| A burst of many streams | See [Naming a burst](naming-a-burst.md). | 50 to 19 |
| A new leader that has just restarted doubts short frames. The second resend then waited 5 ms for the first. | It looks again after a hold-back. | 37 to 27 late prompt messages |
| Prompt data starves announcements, on a slow bus or where it fills a third of one. | There they outrank it. | 70 to 54 late accepts, measured with them above joining too |
| Early in an era, four computers copy the same page in turn, ahead of slow data. | A page that nobody lacks any more is dropped. | Telemetry on Kestrel-9, 48 to 28 ms |

The same 30,000 seeds broke Timeliness or Recovery in 255 runs without these rules, and in 192 with them. Other work went in between: switched alone,
the rules for bursts, announcements and pages gave 255 to 223 (with a fold order that was then dropped), and those for relays 243 to 209.
The core grew by 67 lines. No older rule became needless.

## What lost

`experiments/shared-rounds.patch` has switches for most of these.

| option | result |
| --- | --- |
| On a full bus, urgent messages without a tick wait for a common grid, and so share rounds. | Of 50 overloaded runs, 40 still fail with a grid of 500 bits and 39 with 800. In half of them it is now an urgent message that is late. |
| Thrift after 20 ms of backlog, with each stream's messages taking the buses in turn | It cures 9 of 59 such runs, but 189 of 28,000 seeds fail against 176, and one loses data. |
| Announcements above hellos and requests to join | No better than below them, and a request starved for 143 ms. |
| Folding the oldest receipts first | 5 of 70 late accepts, but no aimed run gained by more than four messages. |

## What is left

Of 29,000 fresh seeds, from 71000000, 171 break Timeliness or Recovery (0.59%), and 287 break anything (0.99%). Announcements still outranked joining then.
The kinds come from the records, and only a few runs of each were traced.

| runs | kind | cause |
| --- | --- | --- |
| 31 | Too much for one bus, and a bus is out for somebody | Rounds take 25 to 45% of it, one for each urgent release, or fifty nodes' life-signs 16%. |
| 15 | The same, with two sound buses | Thrift halves only slow messages, and stops at each fault. |
| 17 | Nearly too much | A backlog that a fault leaves drains too slowly. A fast stream of empty messages may have no short identifiers. |
| 28 | An accept needs a disk that has been away | The copy takes longer than the 15 ms that are left: see [Accept within 50 ms](accept-time.md). Some at low load may be curable. |
| 4 | An accept after disks have failed for 200 ms or more | Its sender has folded its receipts, and fetches their positions behind all data. `hot-senders` shows it too. |
| 2 | An accept on a slow bus | Snapshots and polls outrank announcements. |
| 24 | An urgent message is late | Mostly several faults within one round. |
| 9 | Over 300 streams, and a snapshot | It takes tens of frames, and a prompt stamp stands for up to 60% of the deadline. |
| 9 | Over 300 streams | The burst fills its deadline, in long frames for want of identifiers. |
| 5 | A prompt message is late | Mostly just after a computer has restarted and taken the lead. |
| 14 | A rejoin under noise or a babbler | Not traced. |
| 13 | A rejoin at 250 kbit/s or less | Not traced. The bus is mostly full. |

**A cure that broke Recovery.** Leaving out the relays "while the sender's bus joins everybody" judged only members, and only by proof that repeats can hide. With crosswise links a computer
left, could follow no round, and stayed out for 600 ms. The campaign did not show it, and the outside scripts did: late rejoins rose from 0.5% to 4% of their runs. Of 24 runs
of three such inputs 7 still failed when relays went on while the sender's own bus was lame, and 1 when they also went on while any node was outside the view.
