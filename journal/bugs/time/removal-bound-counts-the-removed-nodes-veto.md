# removal-bound-counts-the-removed-nodes-veto (no breach)

**Found by** the developer (a model) of the second round of votes, whose commit 63b3602c had no entry. A second reader (a model) wrote this one.

**What changed.** In the model `all`, the bound on a removal allowed for the two vetoes of each of f nodes. It now allows for f − 1, which is two frames less. The earlier bound was too long, and never wrong.

**Why the removed node sends none.** It is still failed, or its removal has no time limit. So it is dead, bus-off, paused or out of the others' hearing. A paused node's controller may hold a veto, but sends it at once, and the bound has a term for that frame. A babbler's removal is not timed.
The node counts against f until the view, so at most f − 1 others are faulty at any instant.

**What that does not prove.** More than f − 1 nodes can veto in one round, if brief cuts strike them one after another. That was as true of f. In our runs each such cut also counted as an omission, for which the bound has another term, of over 1 ms.
So the count of vetoes rests on searches, as `analyze` says of this model's other costs.

**Attempts to beat it,** all in vain:

| search | runs | nearest to the bound |
| --- | --- | --- |
| `adversary --removal` on seven small vehicles, with f of 1 or 2 and k of 0 or 1 | 16,800 | 3.8 ms under |
| Five computers and six sensors, with k = 1. One node fails, and up to three others miss the data just before its removal, in turn. | 284 within the bound, 269 of them with logs that differ | 7.1 ms under |
| The same with k = 0 and up to five others, which is mostly beyond the bound | 840 | 2.1 ms under |

No vehicle of `vehicles/` has a bound on its removal in this model, so no published figure moved.

**Test.** `test_no_search_beats_a_removal_bound_in_the_model_all`.
