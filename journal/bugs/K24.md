# K24: a decoded capture has gaps (open)

**Found by** its author, and listed as a limit of 0.4.0.

**How it showed.** An `excluded` line and a remark, with positions missing until the next snapshot.

**Cause.** A frame that no interface has cannot be made up, and a listener cannot ask for a snapshot. At a cut through both cables, an
export has the frames of both segments under one interface, and the listener follows neither.

**Tried.** Pairing the interfaces by order cured the gaps that came from timestamps
([decode-loses-run-on-two-adapters](decode-loses-run-on-two-adapters.md)), and none of these. The export of a cut would need an interface for each
segment, which changes what every other tool reads. That was not tried.

**Test.** `test_decode_times.py`: `test_a_cut_through_both_cables_leaves_no_gap`, an expected failure.
