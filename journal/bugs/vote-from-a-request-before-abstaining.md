# vote-from-a-request-before-abstaining

**Found by** a tester (a model that wrote none of the code), in one run with dense forks on stock adapters. The simulator's invariant caught it.

**How it showed.** Two forks of one term were both confirmed. Nobody happened to deliver both.

**Cause.** A computer asked to join, and a carry followed before its admission was confirmed. It was invited into the new term and abstained, which promises to vouch for nothing there.
Its admission was then delivered, and gave it a vote. The next carrier counted on the promise, because the admission lay before the term that it was looking at.

**Fix.** A computer that abstains gives up a log in which it has asked to join outside that term. Declining the invitation instead would also be safe, but keeps the carrier waiting for a stall.

**Of the same kind,** found by reading and not seen in a run. A carrier noticed admissions by comparing the views at two beats. A dismissal could remove a computer between them, so that an admission went unnoticed. It now compares at every view.

**Test.** `Stands.OneThatAbstainsGetsNoVoteFromARequestInAnotherTerm`.
