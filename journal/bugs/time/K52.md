# K52 and K65: vehicles that are not proved (open)

**Found by** the outside checker's commands, and a count of generated vehicles.

**How it shows.** 131 of 200 generated vehicles are proved for `crashes`. 0.4.0 called 143 proved, but nine of those only if members failed seldom ([K8](K8.md)), which leaves 134.
[A later count](proofs-that-0.4.0-gave.md) has eight of those, three that pay for [their checks](../order/k11-majority-misreads-wrong-bytes.md), and one for a starved refill's share.

**What was tightened.**

| change | gain by itself |
| --- | --- |
| No member fails twice in a busy period that lets no rinse through, and only f computers fail between two snapshots | One vehicle, and up to a fifth of a small vehicle's control or telemetry bound. |
| Under `all`, a pause leaves a backlog only of streams that outrank the message. Its own stream's counts as jitter | 10 of 106 ms for a message of 256 bytes. |

**What cannot be proved, since it is not true.**

| test | asks for | but |
| --- | --- | --- |
| `analyze.kestrel-9-without-faults` | Attitude within 1,000 µs at k = f = 0 | The other bus may still fail in `all`, and the adversary then finds 1,360 µs. |
| `analyze.longest-message` | 100 ms for `all` | [Two lost disks](lost-disk-beats-a-proved-bound.md) make it 185 ms. |
| `analyze.beside-long-messages` | The same urgent bound as beside short messages | A carry waits for a snapshot, which holds every unfinished long message. |
| `outside.commands` | 2 ms for `all` at k = f = 1 | A carry begins only after a stall of 8.5 ms. Searches have forced one on another vehicle; on this one they find 1.8 ms. |

**Not built.** Crediting the frames that a failed node no longer sends. By a rough sum it would bring Kestrel-9's worst load from 110% to about 100%, which still leaves bulk no bound.
Seven vehicles miss by under 6% in their urgent class or removal, and no term of theirs was found to be needless.
