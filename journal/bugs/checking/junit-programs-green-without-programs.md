# junit-programs-green-without-programs

**Found by** a test of the verdicts and proofs (a model that did not write the code).

**How junit-programs-green-without-programs showed.** The case `program` passed when no program had run.

**Cause.** It passed unless something failed.

**Fix.** It is an error in `--junit-programs`, and skipped in `--junit`. `--min-judged` counts in both files.

**Cost.** None.

**Test.** `test_programs_that_never_ran_do_not_pass`, in `tests/system/checking/test_untried_programs.py`.
