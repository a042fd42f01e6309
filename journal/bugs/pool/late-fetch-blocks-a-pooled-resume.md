# late-fetch-blocks-a-pooled-resume

**Found by** a tester, a model that did not write the code.

**How it showed.** A `pool fetch` that ran as its fleet ended left files in `pool/`, and the next resume refused that folder.

**Cause.** By reading: the fleet removed `pool/` while the fetch was still copying into it.

**Fix.** The next pooled fleet deletes such copies, as the last one would have.

**Cost.** None.

**Test.** `test_a_copy_that_a_late_fetch_has_left_blocks_no_resume` lays the copies by hand.
