# rebooting-computer-starves-all-fetches-on-an-idle-bus

**Found by** a model tester.

**How it showed.** One computer rebooted every 60 ms, or lost its links for 25 ms in 80. A sensor's replay got 216 of its 900 entries in 8 s, on a bus that was 80% idle.

**Cause.** Each return brought a refill of a few entries, and so renewed for 100,000 bit times the time in which fetches owe the refill 20 frames for each of theirs. Only a refill's frames paid that debt.

**Fix.** The invariant is that *nobody waits beside an idle bus*. `Budget` adds up the idle time since the refill was last heard. Once that outlasts any pause of a refill, the debt is gone, and none is run up until the refill is heard again.
A gap counts for one beat at most, so a node that keeps being cut off earns no credit by it. A computer whose own survey waits stays awake, since it waits for the same thing.

**What else was tried.** A prototype let fetches go one retry after the last chunk, by the clock. On a busy bus that takes a starved refill for a finished one: `test_replays_without_end_leave_the_refill_its_pace[4]` lost 1,106 accepted messages.
Letting idle time pay at the refill's own rate of 20 to 1 needs no threshold, but by arithmetic the replay then takes 4 s at 1 Mbit/s, and 34 s at 125 kbit/s. It was not built.

**Cost.** 8 bytes of RAM.

**Test.** `test_a_trickle_of_refills_holds_up_no_replay`.
