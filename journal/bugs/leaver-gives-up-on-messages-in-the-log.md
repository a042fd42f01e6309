# leaver-gives-up-on-messages-in-the-log

**Found by** a test of the disks (a model that did not write the code).

**How it showed.** A sensor was leaving as the group restarted, and reported `unknown` for messages that were in the log.

**Cause.** A leaver gave up its receipts once a majority had said hello.

**Fix.** That rule is gone. It follows the new era without joining, and asks the disks. Without a quorum it waits (K29), since it has no other way to
learn its outcomes.

**Cost.** A leaver reports `excluded` only after its outcomes, and gets no view meanwhile. A new era takes 26 to 60 ms, so its application can hold a
view with a failed node for more than Membership's 20. Five of 3,000 campaign seeds now fail `removal-time` so. Both promises cannot be kept there,
and the right outcome was put first.

**Tests.** `test_a_leaver_learns_its_outcomes_from_the_next_era`. The cost is the expected failure beside it.
