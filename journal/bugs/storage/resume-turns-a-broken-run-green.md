# resume-turns-a-broken-run-green

**Found by** a tester of the tools (a model), at b8ef1beb. It is the rest of [resume-erases-a-breach](resume-erases-a-breach.md).

**How it showed.** A run with needless `unknown`s at its shutdown exited with 1. After a plain `--resume`, the same record passed.

**Cause.** The resume's power cycle has the time of the last instant of the earlier part, so it excused whatever was judged at that instant.

**Fix.** In the checker's timeline, what follows the end of a finished part holds only from the next nanosecond. That covers refusals and accepts too. **Cost.** None.

**Test.** `test_a_resume_does_not_excuse_an_unknown_in_the_last_instant_of_a_part`.
