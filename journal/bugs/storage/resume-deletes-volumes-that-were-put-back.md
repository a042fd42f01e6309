# resume-deletes-volumes-that-were-put-back

**Found by** a tester, a model that did not write the code.

**How it showed.** A killed run's volumes were away during one resume. Once they were put back, nothing read them, and the next resume deleted them.

**Cause.** Our own fix for live backups stored missing volumes as a gap, and a resume cleared every gap.

**Fix.** A reader takes such volumes out of the gap again, and nothing is deleted in such a gap.

**Cost.** A volume that `--keep` dropped just before a kill can stay, if it lies beside such a gap.

**Test.** `test_volumes_that_are_put_back_after_a_resume_are_read_and_kept`.
