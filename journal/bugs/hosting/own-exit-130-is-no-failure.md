# own-exit-130-is-no-failure: some exit statuses passed for signals

**Found by** a follow-up of leads in the tools (a model that did not write the code), at 59ef98c9.

**How it showed.** A program that ended itself with 129, 130, 131, 137 or 143 had not failed.

**Cause.** 128 plus N was read as signal N, for the sake of wrapper scripts, for every program.

**Fix.** Only when the process that attached is not the launcher's own child.

**Cost.** None. Behind a wrapper the two still cannot be told apart, as docs/api.md says.

**Test.** `test_dying_programs.py`: `test_no_exit_status_of_its_own_passes_for_a_signal`.
