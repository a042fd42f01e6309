# pool-resume-is-stuck-after-a-forgotten-send

**Found by** a tester, a model that did not write the code.

**How it showed.** After one `--resume --pool` that lacked a `--send`, no command could resume that folder.

**Cause.** A resume always followed its first job, even one that had been given up.

**Fix.** If that job is stopped, and no vehicle has an injection, a failure or a result, the new job takes its place over the same earlier runs.

**Cost.** None.

**Test.** `test_pool_verdicts.py`: `test_a_resume_that_never_took_off_can_be_given_the_file_that_it_lacked`.
