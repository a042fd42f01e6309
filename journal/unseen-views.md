# Views that nobody delivered

## The problem

After a carry, every voter may be a computer that has given its membership up. Their beats then removed the silent members one view after another, down to an empty one, and they stored each.
In 3,000 drawn runs with a babbler, heavy noise and a split, and no crash, 83 logs held such views.

## The options

| option | verdict |
| --- | --- |
| Views that nobody can deliver take no position. | The state machine cannot know who has stepped down, and a sender's refusal rests on the view without it. |
| A placeholder on the disk | Two disks could differ at one position, so final replays could too. |
| Only a member carries. | It does nothing if that member then fails, and stewards could not carry. |
| Treat every view as a message. | A member that delivers a view and crashes before its sync would cost a restart that is needless today. |
| **Doubt only a view whose round had no member, and end the era once nobody can show that it was delivered.** | Chosen. |

Ending the era was thought to break a promise. It hardly can: every node has been excluded by then, and the history already had a jump, which the checker counts as a restart.
Those 3,000 runs have 1,070 restarts before, and 1,074 with the first step below.

The hard part is to know that a voucher is a member. Each row includes those above it.

| who counts as a member | logs with such views |
| --- | --- |
| Any that the log has in the view, without a goodbye, unless it is an heir | 3 of 3,000 |
| Nobody until the carry's release, and none that has pleaded since | 4 of 6,000 |
| Nobody until the bus has also been idle, since vouches and the release outrank a goodbye | 1 of 6,000 |

That last one came from the life-sign of a computer with another log, so a computer now counts only by its vouch. The carrier counts as soon as it serves a snapshot, which its goodbye would have outranked.
Without that, an heir's disk announced one sync later after an ordinary carry. With all of this, none of the first 3,000 logs has such a view, and they have 1,070 restarts.

A member that vouches for a view, and fails before the round ends, [still leaves it in the log](bugs/durability/log-holds-views-that-nobody-delivered.md).
