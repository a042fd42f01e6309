# step-command-acts-twice-long-after-the-standby-missed-one

**Found by** a tester (a model that did not write the code), at 27b06d44.

**How it showed.** A standby missed one of a series of equal commands. It took over 80 ms later, and wrote the next one again.

**Cause.** The frame that it heard struck off the old command, and left the new one to be inherited.

**Fix.** If the command that a frame strikes off was doubted, or had gone unheard on an idle segment for half of `removal_ms`, the frame may be a later one's. That one is then doubted in its place.

At first that lost up to eight commands when the active gateway's link returned around a claim, and it made up the old ones. A sweep showed that. So age counts only if the frame comes just when a newer command is due, and that gateway owes no reading.

**Cost.** A gateway that stalls for that long, stays a member, and fails between two of the commands that it makes up can lose one.

**Test.** `test_a_step_that_the_standby_missed_does_not_stand_for_the_next` and `test_steps_that_a_returning_link_makes_up_are_counted_at_the_claim`.
