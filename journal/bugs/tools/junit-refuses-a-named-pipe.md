# junit-refuses-a-named-pipe

**Found by** a follow-up of leads in the tools (a model that did not write the code).

**How junit-refuses-a-named-pipe showed.** `--junit` refused a pipe.

**Cause.** `prepare` refused all but ordinary files.

**Fix.** It refuses only a folder.

**Cost.** None.

**Test.** `test_junit_goes_through_a_pipe`, in `tests/system/tools/test_pipeline.py`.
