# Proving the slow classes under a crash

These rules are in `experiments/slow-classes.patch`, and not in the product. With it, six-nodes, the examples, two vehicles of thirty nodes and
5 of 200 generated ones passed the analysis at k = 1, f = 1, and 5,100 campaign runs on ten of them had no failure. But that analysis lacked
[five later findings](tick-cases.md#what-longer-searches-then-found), which must be cured first, and a search beat it on one vehicle at 125 kbit/s.
Of the unit tests only `AListenerBackFromBusOffSeesItsOwnRemoval` fails, on its precondition. The system tests were not run.

**Problem.** With the urgent class bounded, no generated vehicle was proved at k = 1, f = 1. Six-nodes' control took over 20 ms on
paper against 10, and telemetry 98 against 50. Most of that was waiting, and not bus time.

| rule | what it takes out of the bound |
| --- | --- |
| Every computer recalls, and keeps its doubts past a commit. | The sender's timer: 5 ms for control, 15 for telemetry. |
| A prompt message past its last call gets a round once its class has drained, with one copy. | 2 ms of waiting for a round, 2 for the other bus, and the coarse stamp. |
| A tick that a round has passed is not due, and a recall outside a round holds back briefly. | 0.4 to 0.8 ms for each error while a sender is dead. |
| A claim of the clock waits for the usual round. | One round. |
| On ticks and under 75% load: that earlier last call, wider windows, finer stamps, and no thrift for deadlines under 40 round periods. | 20, 9 and 15 ms for telemetry. |
| A bus is in no burst after 2.5 ms without an error, and a nearly idle one has more life-signs. | Thirty nodes' removal: 23.7 to 19 ms. |

The hurried round waits for the drain because a round for each old frame would make a backlog's tail four times as long. Only long
frames hurry, so the simulator need not wake computers for short ones.

## What failed

- **A burst takes k + 2 errors.** It proved thirty nodes too, but removed a correct member in `burst_as_a_link_is_lost`, and in two of
  8,000 campaign runs against none. Computers gave the bus up before the burst had shown itself. Dropped.
- **Wide windows for Kestrel-9.** Its bus went from 86.7% to 87.2%, as streams lost their short identifiers. Hence the 75%.
- **These rules everywhere.** 255 of 16,000 campaign runs failed, against 227. So the dearer ones apply only where a proof may fit, and
  followers recall and hurry only within the bound. Then 114 of 7,000 failed, against 107.
- I expected the protocol's rules alone to prove 60 of 200 generated vehicles. 12 are, and 143 fail on the urgent class. Of the
  rest, most stack 2 ms of failures, 1 ms of clock and joining, and three ticks, and so meet a fourth tick and a second omission.
  With an omission at 0.28 ms in place of 0.42, and 0.3 ms less for the other bus, 34 were proved. A search found 8.5 ms on six-nodes' control, against 9.4.
- **Slow buses.** Two of 2,400 runs inside a proof failed, at 125 kbit/s. In the one that I read, the clock's first source died at once. It restarted, was admitted after
  100 ms without a clock, and refused messages. The protocol did that before too. Such vehicles are now not proved for a crash.

## What further changes would buy

These are the analysis's own what-ifs, each on top of the patch and of those above it. Times are Kestrel-9's attitude in ms.

| change | k=1, f=0 | k=2, f=0 | k=1, f=1 | k=2, f=2 | of 200 at k=1, f=1: attitude | everything |
| --- | --- | --- | --- | --- | --- | --- |
| The patch alone | 2.12 | none | none | none | 13 | 5 |
| A computer that is behind keeps out of urgent rounds | 1.88 | 2.29 | none | none | 13 | 5 |
| A newcomer escorts nothing | 1.72 | 2.13 | none | none | 14 | 5 |
| Greetings, requests to join and polls are always held back | 1.57 | 1.98 | none | none | 34 | 10 |
| No ask comes after the commit | | | none | none | 50 | 13 |
| A bid never fails | | | 2.06 | | 58 | 13 |
| No testimony | 1.43 | 1.70 | 1.93 | 2.23 | 71 | 14 |
| Slow classes: cheaper repairs, no wait for copies, clock frames below control, life-signs in slots | | | | | 71 | 22 |

With all of them Kestrel-9's control is still 28.5 ms at k = 1, f = 1, and its removal 29.4.

## Kestrel-9 is not proved

It has no `[proof]`, since it passes none. At k = 1, f = 1 control takes several times its deadline on paper, the removal 31 ms, and the slower classes have no
bound. The life-signs of 42 nodes can fall due together, and the analysis cannot count on a message to stand in for one, so the worst load
is over 100%. Life-signs in slots of the shared clock would give bounds, but no proof. They were not built.

## The bus was not won back

| Kestrel-9 without faults, % of a bus | data | accepts and lists | votes | life-signs | disk | clock and others |
| --- | --- | --- | --- | --- | --- | --- |
| 86.8, as at 003adcf | 67.3 | 4.9 | 5.2 | 7.5 | 1.4 | 0.5 |

By arithmetic, messages that stood in perfectly within their deadlines would save another 0.8 points of life-signs. The rest needs short
urgent identifiers, which have no room for the stamp that stops replays. Neither was built.
