# Fetches and outcomes on long logs

Three bugs showed only in logs that seal segments, hold hundreds of eras or take seconds to refill.

## One reader starved the others

Each node keeps its own account of the fetches' share of a refill. A node that restarted, or was cut off for 100,000 bit times, began with fresh credit. It then always asked first, and its pages kept the others in debt.
Any difference between two accounts does that, so a start in debt would only have starved the newcomer. Now any node's ask makes it the turn of all, and a node that missed the refill's start has no credit.
In the reported run both readers get 660 entries in 6 s, as one does without the restart. Keeping the account at the servers was not built: askers take a late answer for a lost one.

## `fetch_latest` slowed with each restart

It surveyed the log from position 0, and an inventory has room for twelve eras.

| option | verdict |
| --- | --- |
| Merge closed holes with entries, as a list does. | An old disk's entry inside a closed hole would pass for final. |
| Survey only back to the oldest answer. | A stream that has never sent needs the whole log. |
| Each disk sums up as far as it can. | Just after a restart they have closed different holes, and never agree. |
| **The asker names a cut, and each disk gives a digest of its holes before it.** | Chosen. It takes 10 ms after 400 power cycles, and 3.4 with none. |

If f+1 digests agree, all before the cut is safe or a final hole. Otherwise the cut moves back, four times as far each time. So a hole in an early era that can never be closed still costs a survey of the whole log.

## A young message ended as `unknown`

A computer that is cut off stays a member and takes messages, but loads none of them. On its return it searched the log from where it had stopped, which had been dropped. A message that never reached a mailbox cannot have been ordered, so it is now refused.

Refusing it as soon as the membership ends is simpler, and spares a search. That moved two stored runs, one of them into a loss by where an old disk was cut. So it keeps its turn, and is refused where it would have ended as `unknown`.
