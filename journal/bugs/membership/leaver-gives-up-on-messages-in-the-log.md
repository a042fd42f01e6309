# leaver-gives-up-on-messages-in-the-log

**Found by** a test of the disks (a model that did not write the code).

**How it showed.** A sensor was leaving as the group restarted, and reported `unknown` for messages that were in the log.

**Cause.** A leaver gave up its receipts once a majority had said hello.

**Fix.** That rule is gone. It follows the new era without joining, and asks the disks. Without a quorum it waits (K29), since it has no other way to
learn its outcomes.

**Cost.** It caused [leaver-holds-an-old-view](leaver-holds-an-old-view.md), whose fix brings `unknown` back while a computer is missing.

**Test.** `test_a_leaver_learns_its_outcomes_from_the_next_era`.
