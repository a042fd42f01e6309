# pool-resume-deletes-the-only-copy-of-the-programs-logs

**Found by** a tester, a model that did not write the code.

**How it showed.** A program's log was lost on the worker, and the resume deleted the earlier copy.

**Cause.** `logs/` was not compared.

**Fix.** It is, apart from `states.txt`, and a `plant.csv` that `--keep` has cut.

**Cost.** None.

**Test.** `test_a_resume_keeps_the_earlier_run_if_a_worker_has_damaged_its_copy`.
