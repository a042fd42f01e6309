# The slowest attitude message within the whole bound

**Problem.** The number that matters most is the worst attitude delivery under faults. With crashes and omissions alone,
searches reach 2.09 ms. The whole bound also has babblers, pauses, cuts and a second bus that may do anything, and there the aim was 4 ms.

**How I knew.** Searches of 8 climbs and 1,000 steps gave 2.3 to 9.3 ms, and I nearly published that. Searches of 1,500
steps with new seeds gave 8.2, 8.7, 10.4, 11.9, 15.6 and 28.2 ms, and two more had not ended when I stopped them. A short
search mostly measures its own length. The release's 12.6 ms came from other seeds, so no gain is shown.

| found, ms | what it takes |
| --- | --- |
| 8.2 | The leader babbles while one computer is rejoining and another crashes. |
| 11.9 | Two leaders in a row babble their own frames, with errors on their last messages. |
| 15.6 | One computer is dead from the start, the leader is cut off for 0.4 ms, and a third crashes. |
| 28.2 | The time source dies 0.3 ms after the start and the next leader at 4 ms, while one listener has only bus b. |

I traced only the last, which is `experiments/time-source-dies-at-start.toml`. The clock is not sound until 15 ms, so slow messages pile up and are then ordered together. The
listener has to ask for them, and its answers share the bus with two computers' snapshots. It stays a member, since no fault of
its own explains the gap, and delivers in order, so attitude waits behind the gap. The first three leave a bare majority
to hold an election among errors.

**Not tried.** Ranking a member's answers above a newcomer's snapshot, and letting the second time source take over at once.

[Later work](short-of-a-majority.md) sorted these into kinds, with longer searches.

## What the last campaigns found

Three runs in 14,000 ended `unknown` in ways that no earlier campaign had shown.

| cause | first guess | rule |
| --- | --- | --- |
| The transmitter withheld a list that two flips could turn into a message, and the leader waited for it for good. | The leader took the message for a replay. It had it, credible and ripe. | A list that no bus has carried, and that is no longer queued, is forgotten. |
| A babbler's old commit looked like missed rounds, and every member left to catch up. | Ignore commits while a bus is babbled. An urgent message between two repeats ends that state. | A commit that has come before shows no progress. |

A later one lost 242 accepted messages at 125 kbit/s. I first took it for overload. Two computers repeated their inventories every
three syncs because they lacked the third's, which they outranked, so it never got through and nothing was refilled for 20 s. The
period of inventories is now at least 32 frames for each computer.

**Tried and dropped:** counting a babbled bus as a disturbance that may hide a voter. On the case that suggested it, holes rose
from 8 to 13 in 30 seeds, since the babble outlasts the 100 ms that the group waits. From the other bus, that voter looks the
same as a dead one, and for a dead one the group must restart within 200 ms.
