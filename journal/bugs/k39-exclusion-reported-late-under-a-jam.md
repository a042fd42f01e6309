# k39-exclusion-reported-late-under-a-jam

**Found by** a recorded run under load (a model that did not write the code). Campaigns met it in most of their `correct-excluded` runs.

**How it showed.** A computer was cut off for 40 ms and removed. It came back into a burst, and reported `excluded` 89 ms later.

**Cause.** A member learns that it has missed frames only from the next vouches, which a jam holds back.

**Fix.** A member notes when it was paused, went unacknowledged, or heard nothing although a beat was due. If a jam then lasts for a stall with nothing
confirmed, it reports `excluded`. It cannot tell that from dead buses, when every computer does the same. So a computer keeps its log and its vote, and the
first majority of the view stay members, to deliver what is waiting. Of 4,000 drawn runs with a cut or pause and a jam, 137 broke a promise before, and 67 now.

**What failed.** Counting bus-off as a cut: a long burst drives every computer there. And keeping only one computer as a member: that left 36 of the 4,000,
but dead buses and a fault of that computer then restarted the group, in 3 of 5,000 campaign seeds. Letting the first computer go too, in a babble only,
cured 6 of 4,000 seeds without guardians and restarted the group in one.

**Cost.** A member that missed nothing rejoins too: 0.3% more exclusions in campaigns, and no new failure in 7,000 seeds.

**Left.** The computers that stay; a cut too short to notice; and several nodes that are cut off together, and acknowledge each other. Each sees what a
member with the right log would see.

**Tests.** `test_a_computer_that_returns_in_a_jam_soon_reports_its_removal` and `test_cuts_before_jams.py`, where what is left is an expected failure.
