# c-program-starts-on-resume-though-its-stream-is-removed

**Found by** a tester (a model), at eebc6c1a. Its input is `shared/bugs/c-program-starts-on-resume-though-its-stream-is-removed`.

**How it showed.** After a resume that renamed its stream, an old C program started, sent nothing and passed.

**Cause.** A resume keeps a removed stream as retired, and the start looked only at names and digests.

**Fix.** A retired stream counts as removed, unless the header marks it as retired already.

**Cost.** A header from 0.6.0 of a vehicle with retired streams must be made again.

**Test.** `test_a_stream_that_a_resume_retires_fails_the_start`.
