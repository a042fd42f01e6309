# vote-from-a-request-before-abstaining

**Found by** a tester (a model that wrote none of the code), in one run with dense forks on stock adapters. Another aimed eight cuts and pauses at it on default hardware.

**How it showed.** Two forks of one term were both confirmed. Nine positions held two things, and three accepted messages were lost.

**Cause.** A computer asked to join, and a carry followed before its admission was confirmed. It was invited into the new term and abstained, which promises to vouch for nothing there.
Its admission was then delivered, and gave it a vote. The next carrier counted on the promise, because the admission lay before the term that it was looking at.

**Fix.** Such an admission is not taken up. The computer says goodbye and asks again, and keeps its log. That moves no frame in the 271 stored runs.

**What failed.** The first cure gave up the log as soon as the computer abstained. It acted in four of the seven harsh runs, none of which needed it, and `stalled-leaders` then met another bug:
a sender settles its ended eras one by one, and after 200 restarts never came to the last. That is still open.

**Wrong guess.** A dismissal was thought to hide an admission from a carrier, which compares views only at beats. But it does so at each vouch of a beat, and the first of those still shows the view without that computer.

**Tests.** `Stands.OneThatAbstainsGetsNoVoteFromAnAdmissionBeforeTheCarry`, and `vote-from-a-request-before-abstaining` in the corpus.

**Input.** `shared/bugs/rejoining-computer-confirms-two-forks`.
