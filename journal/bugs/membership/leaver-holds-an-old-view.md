# leaver-holds-an-old-view

**Found by** campaigns, after the fix of leaver-gives-up-on-messages-in-the-log.

**How it showed.** A node was leaving while the group restarted without one computer. Its application held a view with that computer for 60 ms and more.
That was half of all late removals.

**Cause.** A leaver reports `excluded` only after its outcomes, which it learns from the next era. That era waits 50 ms for the missing computer.

**Fix.** Once a majority says hello, needs a computer that has just started, and lacks one of its view, the leaver gives its open messages up as `unknown`, and reports `excluded`.
It has lost its membership, and cannot find out in the time that Membership leaves it. If every computer is there, it waits as before.

**Cost.** Those messages may be in the log. No outcome could be known sooner: an accept needs f+1 disks, and the era's end is not agreed before the founding.

**A new bug.** It first gave up whenever a computer was missing, although an era of computers that have long been up waits for nobody. A tester, a model,
found that: leaver-gives-up-although-it-could-find-out. Of 1,500 drawn runs with a leaver and a lost quorum, 800 broke a promise before either fix, 18 after the
first, and 9 now.

**Left.** A leaver cannot tell that a sensor has failed while there is no group, or that any node has while it waits for a snapshot.
`test_a_leaver_does_not_keep_a_failed_sensor_in_its_view_through_a_restart` is the expected failure.

**Tests.** `test_a_leaver_is_not_left_with_an_old_view_while_the_group_restarts` and `test_a_leaver_waits_for_an_era_that_waits_for_nobody`.
