# healthy-nodes-removed-at-start-and-membership-held

**Found by** a tester (a model that wrote none of the code).

**How it showed.** With `reaction_us = 190` and no fault, Kestrel-9 removed 43 nodes of its first view, and the verdict was that Membership held.

**Cause.** The checker protected a node only once it had delivered its joining view. In the protocol, nothing was confirmed during the rinses and joins, so the joiners took their logs for stuck. The computers kept the log moving only on plans with short beats or stock adapters.

**Fix.** The checker protects a node from the view that admits it. The computers keep the log moving before every era's first view, early enough for their own reactions.

**Cost.** One more round of vouches in a start that takes over about 6 ms.

**Test.** `test_the_first_view_of_an_era_loses_nobody`, `Membership.ANodeIsProtectedFromTheViewThatAdmitsIt`.
