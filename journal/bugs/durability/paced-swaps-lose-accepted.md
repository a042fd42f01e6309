# paced-swaps-lose-accepted

**Found by** model testers. It is K1 to K5 and K7 of `shared/admitted.md`.

**How it showed.** Every disk is replaced as early as the promise allows, beside a fault that repeats. Accepted messages were lost inside the limits in 77 of 681 such plans.

**Cause.** Rejoins took the refill's time, its steering needed undisturbed rounds of lists, and a missed frame cost a page.

**Fix.** [The design's entry](../../refill-beside-repeating-faults.md) has each change, its numbers and the wrong guesses. Four inputs that were known losses now keep their data inside or near the limits, and so does `swaps-slow-bus`.

**Cost.** Rejoins and restarts of the group can wait 120 ms for such a refill. A sensor needs about 1 kB more flash.

**Still open.** 48 of 1,003 fresh plans lose data. Traces show four causes. All disks can go within 40 ms, of which lists and a first rejoin take a third. A holder that is cut off with another node takes its pages for delivered.
A computer that restarts spends its short life on lists. And while both buses keep dying, data and beats leave no time even for the ask that would make data yield. Nothing shows that these must lose.

One case cannot be cured. If the power fails for 1 ms in every 5.5, each life takes 4.5 ms and a sync 5. No copy is ever stored, but the promise counts that time as spare.

**Tests.** `cuts-starve-the-refill-on-can-fd`, `flickers-starve-the-refill`, `power-cycles-between-swaps` and `lists-starve-the-refill-of-six` pass.
`test_swaps_at_the_promised_pace_lose_nothing_beside_a_repeating_fault` and `test_swaps_lose_nothing_while_the_power_never_lasts_for_one_sync` are expected to fail.
