# refused-resume-deletes-the-junit-target

**Found by** a test of the fixes that keep stored data (a model that did not write the code).

**How refused-resume-deletes-the-junit-target showed.** A refused `run --resume --junit FILE` deleted a FILE that was not JUnit.

**Cause.** The file was emptied, whatever it held, before the run was admitted.

**Fix.** Only an earlier result is removed ahead of the run.

**Cost.** None.

**Test.** `test_a_refused_resume_keeps_a_file_that_is_not_junit`, in `tests/system/storage/test_kept_files.py`.
