# old-blank-and-missing-hide-a-skipped-era

**Found by** a tester, a model that did not write the code.

**How it showed.** Five computers restarted with one old disk, one blank and one late, and positions went back.

**Cause.** Those three hid an era that had itself skipped 256 calls, while the other two disks were full. The new skip was no longer.

**Fix.** Doubt has degrees. With every computer present a call skips 16 calls, and 16 times as many for each pair of a missing and a blank computer. Such a
longer skip is founded only on a majority of disks that are written and work, so the same degree cannot hide it.

**Cost.** With a computer missing, a blank disk and a failing one of five, no era is founded. Past the stated limits, with all present, 16 hidden restarts
are passed, where it was 256.

**Left.** No fixed skip passes any number of hidden eras: 256 restarts, or 16 with blank disks, that two of five disks both miss. Nor does it pass a long skip
that was called and not founded, if two disks then miss the era that follows it. Waiting for the missing computer would be safe, but one dead computer and one
new disk would then keep a vehicle from starting, which Recovery forbids.

**Test.** `test_an_era_that_skipped_is_not_hidden_by_an_old_a_blank_and_a_late_disk`. What is left is the expected failure
`test_hundreds_of_restarts_that_two_disks_miss_are_not_hidden`.
