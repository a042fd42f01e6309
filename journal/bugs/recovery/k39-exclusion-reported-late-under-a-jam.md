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

## A second attempt

Of 15 shrunk campaign runs, most had a babbler that repeats a life-sign or a beat. That outranks the beats, but not a plain vouch, and every computer had a beat loaded. They now send plain vouches
under such a babbler, so a member that has missed frames finds out at once, and urgent data is delivered meanwhile. In 2,500 fresh seeds of cuts and babblers without guardians, 24 runs exclude a
correct node where 32 did, and in 1,500 with `any_recent` none where 4 did. `case.stale-verdict` passes.

At first a computer stood in such a babble: a majority was now heard, and its vouches hid the jam for a moment. The jam now lasts until a slower frame passes.

**The rest cannot be fixed without repairing logs.** Under a babbler that outranks every vouch, a node learns nothing. A computer that was cut off sees the same as when both buses were dead. Then all are
in its place, no restart is excused, and one of them must stay a member to deliver what waits. So that one is late when it alone was cut off. A node whose cut was too short to notice sees the same as every
sound member, so only excluding everybody in every babble would cover it. A skipped count in another's data would be evidence, but no data passes in these jams.

**Test.** `test_a_babble_that_bars_only_the_beats_hides_no_missed_frame`. The expected failure stays.

## A third attempt

The first majority stay only to deliver what is waiting, so they were let go if their log had nothing waiting. Of 3,000 seeds of cuts and jams without guardians, that cured none of the 28 failures, and the group restarted 490 times
where it had 481. It is undone.
