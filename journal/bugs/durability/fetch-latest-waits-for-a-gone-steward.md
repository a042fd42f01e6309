# fetch-latest-waits-for-a-gone-steward

**Found by** a tester, a model that did not write the code. The fix of two-leavers-end-the-group-for-good caused it.

**How it showed.** A `fetch_latest` was reading a steward's disk when that steward was switched off, and never ended.

**Cause.** Fetches and refills were told only of views, and a steward comes and goes without one.

**Fix.** `Node::note_stewards` tells them. It costs nothing.

**Test.** `test_fetch_latest_ends_although_a_steward_is_switched_off`.
