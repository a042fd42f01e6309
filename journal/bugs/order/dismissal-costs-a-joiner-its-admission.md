# dismissal-costs-a-joiner-its-admission

**Found by** the checker, on a stored input, once it [protected a node from the view that admits it](../membership/healthy-nodes-removed-at-start-and-membership-held.md).

**How it showed.** One beat admitted a healthy computer, and the next removed it. It delivered neither view.

**Cause.** A joiner took any view after its request for the answer. A dismissal's view admits nobody, so it thought itself refused, and said goodbye to the admission that followed.

**Fix.** A view without it answers the request only if the log no longer lists that. A carrier now hears of a dismissal's view too, or it could miss a computer's readmission. That was found by reading, and has no test.

**Test.** The rows `lrd` and `lrdi` of `Membership.FollowsItsTable`, which fail without the rule, and `babble-stalls-the-group-with-musters`. A sweep of crashes beside one rejoin never hit the window.
