# rounds-overload-a-full-bus

**Found by** `campaign --fd`. Of 5,000 runs, 82 failed. About 40 of those also fail without faults, and most need 100% to 106% of the bus.

**How it showed.** Bulk messages were late or refused without any fault. For seven such vehicles, `run` gave no warning.

**Cause.** Rounds of vouches took up to a quarter of the bus. An urgent message waits to share one, but kept the time of k + 2 of the longest frames in reserve, so most had a round to themselves.
The planner also took that wait to be longer than it is. It left out the age of a message's claim, and the time until the computers hear of it.

**Fix.** Above 99% of strain, the reserve is for one long frame and k + 1 more vouches. That is left undone if the bus would still be 4% too full. The estimate now counts the claim's age.

Of 56 runs that had missed a deadline, 54 did with the better estimate alone, and 46 with a reserve of a round and 500 bit times, which is about the one that was kept.
With 350 bit times 51 did, and with 220 bit times 55, since urgent messages were then late instead. Beginning at 97% of strain made three of 3,000 other runs fail.

**Cost.** On such a vehicle, urgent messages take about 0.1 to 0.2 ms longer, and have that much less time for faults.

**Partly fixed.** The rest [do not fit](../../overloaded-fd-buses.md) with four bytes of check in each frame and 56 bits of hash in each vouch. The manual promises both.

**Tests.** `test_fewer_rounds_make_a_full_fd_bus_fit`. In `test_no_seed_or_instant_shows_the_bug`, `fd-plan-does-not-fit` still fails.
