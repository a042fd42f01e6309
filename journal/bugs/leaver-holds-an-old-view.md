# leaver-holds-an-old-view

**Found by** campaigns, after the fix of leaver-gives-up-on-messages-in-the-log.

**How it showed.** A node was leaving while the group restarted without one computer. Its application held a view with that computer for 60 ms and more.
That was half of all late removals.

**Cause.** A leaver reports `excluded` only after its outcomes, which it learns from the next era. That era waits 50 ms for the missing computer.

**Fix.** Once a majority says hello and a computer of its view is not heard, the leaver gives its open messages up as `unknown`, and reports `excluded`.
It has lost its membership, and cannot find out in the time that Membership leaves it. If every computer is there, it waits as before.

**Cost.** Those messages may be in the log. No outcome could be known sooner: an accept needs f+1 disks, and the era's end is not agreed before the founding.

**Left.** A leaver cannot tell that a sensor has failed while there is no group, or that any node has while it waits for a snapshot.

**Test.** `test_a_leaver_is_not_left_with_an_old_view_while_the_group_restarts`.
