# pool-blames-a-program-whose-helper-was-not-sent

**Found by** a tester, a model that did not write the code.

**How it showed.** A program ran a script beside it that had not travelled. It failed with `PermissionError` and was blamed, where 0.6.0 had named the file.

**Cause.** Decoys could not be executed, and a refused execution is no read.

**Fix.** They can be executed, except in a folder that goes on the PATH. There one would hide the worker's own program, such as its interpreter.

**Cost.** None.

**Test.** `test_a_read_is_noticed_although_the_program_changes_the_file`, case `runs`.
