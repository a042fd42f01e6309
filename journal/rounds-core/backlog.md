# Sharing a backlog

**Problem.** About 30 campaign runs in 2,000 refused a message or missed a slow deadline. Sorted by the frames on the bus just before:

| of 298 failing runs | cause | rule now |
| --- | --- | --- |
| about 120 | The slowest class on a bus that is 95 to 100% full. Its last streams starved, went long, and so kept the bus full. | Bands, and thrift for a backlog |
| about 75 | Every stream is released at time 0, and all go long, since no sender had been heard yet. | A request to join counts as being heard. |
| 30 | A node back from a cut refused what had waited meanwhile. | It drops that while away, and gives the rest another deadline. |
| 19 | Late accepts, mostly at 125 kbit/s or beside a full disk | none |
| 15 | `no_quorum` at 250 kbit/s or less | none |

## Bands

With strict priorities a backlog of B ms falls on the last stream, which waits B divided by the spare share. Two restarts add 12 ms.
Shared evenly, it costs B divided by the class's own share, a tenth as much.

| option | |
| --- | --- |
| Identifiers ordered by stamp | At each wrap the newest go first. Not built. |
| Senders hold back when they see old frames | A control loop in every node. Not built. |
| **Two bands by age, in the identifiers of the two stamps** | Worst bulk in `one-bus-edge`: `hot-senders` 230 to 136 ms, `sporadic` 222 to 130 |
| Three bands | 117 and 119 ms, for half as many identifiers again. One of four runs with noise did not drain. |

**Wrong guess.** A relay could take the next band, which is always true. It then outranked its sender's copy and no longer merged with it,
so both went. A sender now leaves each band early enough for relays to repeat its frame as it is.

## Thrift for a backlog

Both buses mostly work, and each carried everything. Called only while the backlog showed, thrift came and went, and `station` at 75%
load still refused 442 messages in 2 s, against 1,317 without. So the call lasts ten times as long as it took to notice.

## Found on the way

- A leader that hears a sender only through vouches never ordered its late message, and a repeat never crossed a cut again.
- A newcomer could be admitted while messages from before its start were waiting, and had a gap at once. Holding every admission for that
  broke all 20 runs of `two-cable-cuts`, where something always waits. So it is not done while a bus is bridged.
- The second bus's copy of a vote was kept into the next round, and counted there once in 65,536 rounds. A script met that by chance.

## Left

Some generated vehicles need over 100% of one bus without any fault: 800 to 1,100 rounds a second for unphased urgent streams take 30 to 39%,
or sixty quiet nodes take 18% in life-signs. Rounds could be shared only by delaying urgent messages.

On `streams-1000` the second of two restarts gets a snapshot of its own. Repeating only the frames that it had missed made the first snapshot
too old to use: 7 of 8 runs of `one-bus-edge` missed the 50 ms class, against 4. The snapshots were only half the cause: a leader
took its own banded frames for replays, and sent them again 15 ms later. Without that, 1 of 8 runs breaks a promise.
