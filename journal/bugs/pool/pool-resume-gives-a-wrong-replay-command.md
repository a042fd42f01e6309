# pool-resume-gives-a-wrong-replay-command

**Found by** a tester, a model that did not write the code.

**How it showed.** A fleet that was resumed on the pool with an edited scenario had a replay command that gave another history, and was not marked inexact.

**Cause.** An earlier part's input that could not be found counted as unchanged, and a worker has none.

**Fix.** It is compared with this part's input of that name. One that cannot be found counts as changed.

**Cost.** A resume from another working folder is marked inexact, as is one on the pool that names another file than the part before.

**Test.** `test_pool_verdicts.py`: `test_a_resume_after_an_edit_of_its_scenario_has_no_exact_command`.
