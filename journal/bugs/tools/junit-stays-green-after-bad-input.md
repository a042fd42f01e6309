# junit-stays-green-after-bad-input

**Found by** a test of the connectors and file readers (a model that did not write the code).

**How junit-stays-green-after-bad-input showed.** After a mistake in an input, the JUnit file still held the earlier pass.

**Cause.** It was removed only after the inputs had been read.

**Fix.** It goes as soon as the command line is read, even a wrong one, but then only if it is a JUnit file.

**Cost.** None.

**Test.** `test_earlier_results_do_not_outlast_a_mistake`, in `tests/system/tools/test_pipeline.py`.
