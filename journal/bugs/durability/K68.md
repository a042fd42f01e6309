# K68 (deleted tests of rules that remain)

**Found by** a second reader of the changed tests (a model that did not write them).

**How it showed.** The change of core deleted tests whose rules outlived it.

**Fix.** The scripts of `tests/recoveries` on disks and eras are scenarios in `test_disks_and_eras.py`. The old ones could hide single kinds of frame from a node. These sweep the time at which the disks are lost instead,
and assert that some run left a hole. They fail with the planted bugs `f-disks-are-enough`, `an-empty-disk-passes-for-a-whole-one` and `a-disk-announces-what-it-has-not-synced`.
`FewerFaultsNeverRaiseABound` and `ErrorRate.*` are in `tests/analysis/monotony_test.cpp`.

**Noticed.** The first of those does not hold on Kestrel-9, which it never covered: at k = 0 and f = 1 some telemetry bounds are above those for more faults.

**The log's unit tests** are ported to today's classes, on `tests/protocol/log_bench.hpp`, where the test decides the order and who hears of it: `log_test.cpp` (accepts, an excluded
sender's outcomes, ended eras), `survey_test.cpp` (replays and latest values) and `refill_test.cpp`. They were seen to fail when a disk announces beyond a hole (K73), f disks count as enough, an ended
era accepts without f+1 synced copies, or a mender writes beyond a hole. The bench passes pages whole, so the old tests of the refill's pace, of parcels and of two buses are not among them; `test_refill.py` has the pace. Those of
gaps, laps and runs of receipts went with their mechanism.
