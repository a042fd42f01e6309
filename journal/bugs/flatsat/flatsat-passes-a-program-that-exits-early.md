# flatsat-passes-a-program-that-exits-early

**Found by** a tester (a model that did not write the code), at 54b18277. Its input is `shared/bugs/flatsat-passes-a-program-that-exits-early`.

**How it showed.** A program that returned 0 in mid-run passed, and counted as a crash.

**Cause.** The command looked only at the status.

**Fix.** A life notes its orderly end, and an exit without that is a failure.

**Cost.** None.

**Test.** `test_a_wrapped_program_ends_with_its_command_and_fails_if_it_ends_early`.
