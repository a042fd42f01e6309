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

## What was left: any number of hidden eras

The founding that sees a blank and a missing disk cannot be made to wait more narrowly, since it looks just like one with nothing hidden. But the *earlier* foundings can
be bounded, which costs far less than waiting whenever one computer is dead and one disk new.

**Fix.** Era numbers come in blocks of 256 calls (`group/era_numbers.hpp`). At most f + min(f, spares / 2) disks can be old, blank or missing at once, three of five. A block opens
only once one more than that has synced a number in the block before. So any quorum shows a number at most one block behind, and a founding in doubt skips to the end of the
second block on. The disk's format is the same: the number itself says which block is open. A founding with four disks opens the next block when its own is half used.

**Cost, with its arithmetic.** Recovery asks three of five computers to restart any number of times, and then an old, a blank and two stale disks to found above all of those eras.
Those four hold the same bytes after any number of restarts, so they choose the same number, and only finitely many eras fit below it. So one of the two must wait. It is now the
first, after 110 to 240 restarts with two computers away. The group also waits for a fourth computer if it loses one during a founding in doubt, and for nine computers with three
missing and a blank disk. A founding in doubt takes up to 3,840 numbers, so a vehicle has about 2,200 of them, where it had 6,500. No failure is new in 2,500 campaign seeds of crashes and disk faults.

**Wrong guesses.** A blank disk need not record the number: it stays blank until it has. Not counting a blank disk that fails made 5 of those seeds wait. One that only *looks* blank,
since it cannot be read, still does not count.

**Not covered.** `tests/models` has no blocks. A caller forgets its skip after 200 ms away from a majority. Within that time a rival could found in the same block's end, and that era be followed
and hidden; this was reasoned about and not reproduced. One era that outgrows a whole block of numbers (seven years of Kestrel-9) while two disks are away could be hidden too.

**Tests.** `test_hundreds_of_restarts_that_two_disks_miss_are_not_hidden` passes. The cost is the expected failure `test_three_of_five_computers_recover_from_any_number_of_restarts`.

The gates were [replaced](blank-disk-stops-a-quorum-for-good.md) by a skip in steps.

A tester (a model) filed the cost with five computers, one dead, one blank and one failing, as dead-blank-and-failing-disk-stop-five-computers. Its expected failure is `test_five_computers_start_with_one_dead_one_blank_and_one_failing`.

## K14 and K28, looked at again

K14 names what this entry first left, and the blocks have cured both of its cases. The second, a long skip that was called and not founded, had no test. It is now
`test_an_era_after_a_skip_that_was_cut_short_is_not_hidden`. What remains is one era that lasts for over three years of Kestrel-9 while two disks are away, and is then hidden by a disk as old as that.

No design can start five computers with A missing, B blank and C failing. That founding reads C, D and E, and writes only B, D and E. Within the stated limits, B can be replaced again,
D put back, and E missing instead of A. That founding reads A, C and D as they were, and must choose higher positions than the first. But the same two can happen in the other order, from the same bytes.
Each would have to be above the other.

## Nine computers, and the long era

That argument does not carry over to nine computers with f = 4. Call a founding with five written disks (b, m), by its blank and missing ones. It writes all but the m. To see none of that, the next needs 5 − m old disks,
so the limits allow it at most m − 1 blank and m − 1 missing. So (0, 4) can be hidden from (1, 3), (2, 2) and (3, 1), and (1, 3) from (2, 2), and there is no circle. A design exists: blocks within blocks, one level for each step.
With 256 calls at each level, a founding of the last sort takes 256² × 9 numbers, and a vehicle could have 14 of them. It needs the wider era numbers of [a new disk format](rebooting-computer-uses-up-the-eras.md), and was not built.

The arithmetic of the blocks holds for the long era too: four unchanged disks choose one position, and three computers can use up all below it.
So a design must either stop those three or let positions go back. Stopping is the better.

**Fix.** A voter records a number in the next block only once it has seen a wide quorum in this one (`group/growth.hpp`). Otherwise it gives its log up 4,096 entries before the block ends, and the founding that follows waits for a fourth computer as any does.
A disk counts if its computer is in the view, has not lately said that it fails, and no computer was admitted in the last 4,096 entries. No frame and no stored format changes.

**Rejected.** Announcements would be firmer proof, but a fourth disk takes its own back once three have spoken. Ending every era at its block's end needs no proof, but would restart a healthy group every seven years.

**Cost.** Three of five computers stop at the end of their block. What a voter has seen is not stored, so after a reboot it needs the fourth again. A disk whose syncs hang without failing still counts.

**Tests.** `LongEra.*`. The old expected failure aged three disks by hand, which no cure that stops the era can pass. These run an era into the end of its block.
With the fix undone, three of them fail. The fourth, `GoesOnWithFourDisks`, guards against stopping an era needlessly.
