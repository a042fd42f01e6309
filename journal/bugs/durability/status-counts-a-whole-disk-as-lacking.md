# status-counts-a-whole-disk-as-lacking

**Found by** a model tester. Its folder in `shared/bugs` has this name.

**How it showed.** After two swaps under a retention limit, `status` showed 580 entries short of copies for 45 s, although every disk had synced them.

**Cause.** A disk shows a closing only once it is synced, so a list called any gap inside the last refill's range "written", up to that range's end and for good. A risen retention limit made such a gap.

**Fix.** That holds only while the store owes a sync, and only for the gap itself. A closing that damage destroys there is therefore listed as lacking, too.

**Test.** `test_a_second_refill_ends_at_0_although_the_retention_limit_has_risen`.
