# K14

**Found by** a review of the core's design (a model that did not write the code).

**How it showed.** A member that was cut off during a change of plan sent vouches and life-signs under 11-bit identifiers, which another plan can take
for data. `test_changes` had been relaxed to allow it (K63).

**Cause.** A hushed node still needs those frames, and sent them as ever. And a new group could start in 14 ms, while a member is hushed only after
20.

**Fix.** A hushed node *veils* them with an extension that is data in no plan. A computer with an era on its disk takes no part in a call until
`Timing::hush` after its start. Any majority has one that helped to confirm the old group's last frame, so every old member is hushed by the founding.
On a slow bus the hush is cut to a stall's time, or the wait would use up Recovery's 200 ms.

Holding back only the first view was rejected: nothing is confirmed meanwhile, so the log would stall.

**Cost.** 20 bits a frame while hushed. After a power cycle the group is back in 33 ms, not 14. At 125 kbit/s the wait is 68 ms. It overlaps the 50 ms
for a missing computer, and a first start has none.

At 125 kbit/s a restart that meets a further fault can now miss Recovery's 200 ms where it did not: 3 of 600 relentless seeds. The expected failure
`test_a_slow_bus_is_back_in_time_when_a_computer_fails_just_after_power_on` shows it.

**The lead on `founded_by`.** It does trust 16 bits. One founding in 65,536 makes an old-plan node begin a log, but as no member. Its digest starts
from all 64 bits of its own fingerprint, so no vouch confirms it and it cannot join. It did send its 32 empty rinse frames
unveiled, which a plan with an empty stream could take for data. Now it rinses only if a hello of its own plan led up to the founding (35 bits in all), or once its
log is confirmed. An anchor has 16 bits too, and counts only until one has not fitted. So that chance is left once in a node's life, if its first anchor fits.
`Founding.ThatNoHelloLedUpToStartsNoRinse` shows the fix.

**The lead on two groups.** Two plans with different computers can each have a majority, on two sides of a cut. The promise has always required the old plan's nodes to be switched off first,
and this needs a majority of them left on, so it is no breach. With the same computers there is one majority. It was not run: `wrong_plan` keeps the computers.

**Tests.** `test_changes`' wrong plans require the extension of every frame again. `test_no_group_starts_before_the_old_plans_members_are_hushed`.
