# Two tests of retention lost their aim

**Found by** the system tests, after last messages joined the refill.

**How it showed.** `test_a_loss_outlasts_the_retention_limit` expected a loss, and the run held. `test_a_run_that_is_killed_early_again_and_again_still_resumes` expected a raised limit, and the log still began at 0.

**Cause.** An `old` disk is cut at a drawn byte, and the manifest changed the files' sizes. One disk was then cut behind its last accepted message. The first guess was that the checker had missed the loss, but the log had all 5,136 accepted messages, and seeds 2 to 6 lost some and were reported.
The second test forced a seal at a computer's start. No limit passes the frontier now, and at a start none is known.

**Fix.** The first test cuts the disks twice. In the second a blank disk comes, which also makes the others raise their limits. Their seeds and assertions are the same.

**Test:** those two.
