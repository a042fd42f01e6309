# unknown-when-disks-return-at-shutdown (open)

**Found by** a tester of the tools (a model), at b8ef1beb.

**How it shows.** Most disks fail, or most computers are away, from before the run's duration until the last 20 ms of the second that follows. The open messages end `unknown`, although the disks can be reached at that instant.

**Why no system can keep it.** The run may go on for 1 s at most, and every message needs an outcome. These were delivered, so they cannot be refused. An accept needs a sync, which takes 5 ms, so with the disks back for
less than that only `unknown` is left. Giving it earlier moves the window and does not close it: whenever a node gives up, the disks may have come back just before, unknown to it.

**Not done.** The simulator could end the run just before such a repair, since it knows the scenario. That would turn accepts into `unknown`s only to please the checker.

**Test.** `test_no_message_is_unknown_if_the_disks_return_in_the_last_moment`, expected to fail.
