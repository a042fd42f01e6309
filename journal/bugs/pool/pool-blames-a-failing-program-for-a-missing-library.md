# pool-blames-a-failing-program-for-a-missing-library

**Found by** a tester, a model that did not write the code.

**How it showed.** A program exited with status 3 after every run. The pool's summary said that it could not import a module, and had other counts than one machine's.

**Cause.** A worker that lacked the module was let in, since it compared only which nodes failed their trial start with those that failed for the submitter.

**Fix.** It also compares how they failed. The program's own words are left out, since they may name the machine's paths.

**Test.** `test_pool_campaigns.py`: `test_a_program_that_fails_everywhere_is_not_blamed_for_a_missing_library`.
