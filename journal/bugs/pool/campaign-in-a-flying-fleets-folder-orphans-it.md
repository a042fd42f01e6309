# campaign-in-a-flying-fleets-folder-orphans-it

**Found by** a tester, a model that did not write the code.

**How it showed.** A campaign was given the `--out` of a fleet on the pool. The fleet's command then began a new fleet, without its injections, and passed.

**Cause.** `campaign` and `merge` knew a fleet only by its vehicles' folders, which it lacks while it flies.

**Fix.** Both also look for its papers.

**Cost.** None.

**Test.** `test_pool_verdicts.py`: `test_no_other_job_puts_its_verdict_in_a_flying_fleets_folder`.
