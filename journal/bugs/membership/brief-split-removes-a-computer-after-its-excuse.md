# brief-split-removes-a-computer-after-its-excuse (closed)

**Found by** a tester (a model that wrote none of the code).

**How it shows.** A cut of 0.2 ms with 25 of Kestrel-9's nodes behind it gets a computer removed 23 ms later, in about one phase of ten. Only 20 ms are excused.

**Cause.** Those nodes' vetoes, stands and pleas keep the log from being confirmed for 8.5 ms. The computer has then given its log up, and can say goodbye only after a snapshot, which takes 15 ms. So seven silent beats remove it.

**Not tried.** A goodbye needs no log to be valid, so a member could send one as it gives its log up. It ranks below the pleas, and data is void while too few members remain, so that needs campaigns.

**Since then** most nodes send one veto in place of two: see [assents](../assents.md). None of 120 phases shows it, where 1 of 60 did. That may be chance.

**Test.** `test_a_brief_split_through_the_middle_removes_nobody_after_its_excuse`.
