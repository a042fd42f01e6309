# Bus load

**Problem.** In `one-bus-edge`, `loop-rates`, `sporadic` and `streams-1000` starved bulk for seconds, where 0.1.0 had met every
deadline. Without faults `loop-rates` filled 98.9% of its one bus, counting the gaps inside rounds, and the restarts took 2.3 more.

Figures are shares of one bus, gaps included, from 3 s of seed 2 without faults. `station` is a shape of `tests/outside`.

| each adds to the last | loop-rates | sporadic | station | streams-1000 |
| --- | --- | --- | --- | --- |
| before | 98.9 | 98.1 | 98.5 | 97.3 |
| stamps for each stream, enough to span its sender's silences; no identifiers in reserve | 98.1 | 97.7 | 96.0 | 96.9 |
| a message in reserve for the next life-sign | 96.8 | 97.0 | 95.5 | 95.2 |
| quiet senders first in their class | 96.7 | 96.9 | 95.4 | 95.0 |
| two stamps in place of three for deadlines of 100 ms or more | | 96.4 | 95.4 | 95.0 |

- **Stamps.** A short frame is believed only within a wrap of its sender's last frame. The wrap was 7 ms for control, so a node
  with one 10 ms stream always sent it long: 1,494 frames a second on `station`. A longer wrap is also safer against replays.
- **The reserve** goes a quarter of a period before the life-sign is due; 15% and 35% were within 0.2 points. It adds 8 ms to
  telemetry, so only crowded vehicles have it. Limited to a tenth of the deadline, 3 of 12 edge runs failed against none. Without
  it for telemetry, 6 of 12.
- **Quiet senders first** saves nothing without faults. In a backlog it cut the worst bulk on `loop-rates` from 383 to 304 ms.
- **A node's own queue** kept a long frame behind its short ones, which were last on the bus. Putting long ones first took
  bulk from 304 to 184 ms. I had taken those 300 ms for lack of capacity, until the trace showed a refill running meanwhile.
- **Busy nodes' life-signs** all fell due 100 ms after a common admission, and took over 2 ms together. They are now spread.

`loop-rates` and `sporadic` then kept every deadline in 11 of 12 runs of 6 s. Bulk takes about 180 ms, so they are still near the edge.

## A backlog that feeds itself

Once every bulk message is too old for a short frame, `loop-rates` needs about 104% of the bus, and stays there after the fault has
gone. Four runs with 500 to 600 ms of noise, and when the last message was refused or late:

| a stream that has missed a deadline D | |
| --- | --- |
| drops its backlog once | never, in two runs: streams shed in turn, and the short frames of one wait behind the others' long ones |
| does so for D/2, counting only messages that have not started | never, in two |
| for D, what has waited D/4 | 1.07 s, but it went on refusing after `behind-after-a-standstill` was back within the bound |
| **for D/2, what has waited about D/16** | 1.11 s |

Letting the short form last for half the deadline, not 85%, brought the collapse in 7 of 12 edge runs.

## Tried, or worked out, and dropped

| option | gain | why not |
| --- | --- | --- |
| Release hold-back at the last vote (not built) | 1.2 | A slow frame then goes between a destroyed commit and its repeat: 130 µs more for attitude. |
| Lists that sweep over a longer linger (not built) | 2.7 on `streams-1000` at 50 ms, 1.0 at 7.5 ms, 0.3 on `loop-rates` | A node that has just joined or been away finds what it lacks only when that is named, after its 20 ms of grace. |
| Identifiers ordered by stamp, to serve the oldest first (not built) | none | At each wrap the newest go first, so as many grow old as before. |
| No answer to a request for inventories that has crossed one | about 0.3 in `one-bus-edge` | It helps only restarts a few ms apart, and an asker that misses the inventory waits 100 ms. |
| A long snapshot behind the 50 ms class | control from 65 to 35 ms on `streams-1000` | Snapshots came too late to be of use, and were sent again. Bulk took up to 1.6 s. |

## Left

`streams-1000` still misses its 50 ms class by up to 15 ms when two computers restart, since each gets a snapshot of 40 frames.
`station` names about as many control messages in a round as an accept holds, so a fifth of its rounds are for what was left over.
In `disk_swaps` it lost 181 accepted messages in 1 of 6 seeds, down from up to 600 in 6 of 8, and control was late in 3.
See [Sharing a backlog](backlog.md) and [The pace of a refill](refill-pace.md).
