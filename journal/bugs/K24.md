# K24: a decoded capture has gaps

**Found by** its author, and listed as a limit of 0.4.0.

**How K24 showed.** An `excluded` line and a remark, with positions missing until the next snapshot.

**Cause.** At a cut through both cables, an export had the frames of both segments under one interface, as no adapter would, and the listener followed neither.

**Fix.** The frames behind such a cut go under `behind0` and `behind1`, which `decode` leaves out. Of 300 runs of `six-nodes` with one or two random cuts, 138 had
a gap, and 3 still do. Pairing the interfaces by order had cured none ([decode-loses-run-on-two-adapters](decode-loses-run-on-two-adapters.md)).

**Cost.** A candump export also reads the history, and has two more interfaces after such a cut. A frame that no interface has still cannot be made up.

**Test.** `test_decode_times.py`: `test_a_cut_through_both_cables_leaves_no_gap`.
