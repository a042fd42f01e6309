# leaver-adds-up-old-hellos

**Found by** a tester (a model that wrote none of the code).

**How it showed.** A leaving computer babbled, lost its log, and gave its open messages up as `unknown` while the group ran on.

**Cause.** It took the era for over once a majority had said hello since its log last moved. Without a log nothing moves, so it counted a computer that had said hello and then got its vote back.

**Fix.** A vouch takes its computer out of that count. A majority must be without a vote at once.

**Test.** `leaver-adds-up-old-hellos` in `tests/cured_bugs`. Of 40 seeds and instants, 1 failed before and none does now.
