# K24: a decoded capture has gaps

**Found by** its author, and listed as a limit of 0.4.0.

**How K24 showed.** An `excluded` line and a remark, with positions missing until the next snapshot.

**Cause.** At a cut through both cables, an export had the frames of both segments under one interface, as no adapter would, and the listener followed neither.

**Fix.** The frames behind such a cut go under `behind0` and `behind1`, which `decode` leaves out. Of 300 runs of `six-nodes` with one or two random cuts, 138 had
a gap, and 3 still do. Pairing the interfaces by order had cured none ([decode-loses-run-on-two-adapters](decode-loses-run-on-two-adapters.md)).

A frame was also missing if its sender was cut off in its last bits, since the record then gives it no receiver. It is now exported. Of 1,000 such runs 9 still have a
gap, each with its remark. All 9 have two cuts. Also leaving out a frame whose attempt is too short for it cured none of them, and made three new gaps.

**Cost.** A candump export also reads the history, and has two more interfaces after such a cut. A frame that no interface has still cannot be made up.

**Test.** `test_decode_times.py`: `test_a_cut_through_both_cables_leaves_no_gap` and the one after it.
