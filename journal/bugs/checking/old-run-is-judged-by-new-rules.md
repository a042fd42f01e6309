# old-run-is-judged-by-new-rules

**Found by** a model that did not write the code, at 59ef98c9.

**How it showed.** A run that passed under 0.3, with two nodes on opposite buses, failed `check` and every resume.

**Cause.** The rules for one channel were applied to parts of a record that had a controller on each bus.

**Fix.** In a part that 0.1 to 0.3 wrote, a miss of Timeliness, Membership or Recovery, or a restart or `unknown` that would be needless today, makes that promise `not judged`. Wrong answers and lost data
are breaches there as anywhere, and so is everything in later parts.

**Wrong guess.** Calling those promises `not judged` for every old run would have changed the verdicts of the stored runs in `tests/released`, which keep today's rules too.

**Not covered.** A vehicle with 256 urgent streams ran under 0.3 and cannot be resumed: see urgent-stream-limit-undocumented.

**Test.** `EarlierRelease.*`, and `test_a_run_that_kept_its_own_releases_promises_passes_and_resumes`.
