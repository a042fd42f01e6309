# pool-passes-a-program-on-the-path-without-its-helper

**Found by** a tester, a model that tried to break [an earlier fix](pool-blames-a-program-whose-helper-was-not-sent.md).

**How it showed.** A program on the PATH did without an optional helper from its own folder, and passed.

**Cause.** No decoy on the PATH could be executed, so a search passed over it.

**Fix.** Only those that would hide a program of the worker's cannot.

**Cost.** A decoy can be executed even if its original cannot. A program that tries it ends the job until that file is sent.

**Test.** `test_a_helper_beside_a_program_on_the_path_is_missed`.
