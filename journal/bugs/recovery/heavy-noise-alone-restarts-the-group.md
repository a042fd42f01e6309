# heavy-noise-alone-restarts-the-group

**Found by** a recorded run under load (a model that did not write the code).

**How it showed.** Noise on 85% of the frames restarted six-nodes in 38 of 40 runs, and open messages ended `unknown`.

**Cause.** Each frame that got through reset the detector of jams, so the stall timer ran while stands and carries were destroyed.

**Fix.** More than 40 failures in 64 attempts are a jam too.

**What failed.** A limit of 32 took noise of exactly one half for a jam, which delayed removals. And on an idle bus one faulty sender's attempts are
most of all attempts, which put off a new era for as long as it was faulty. So a computer whose last three frames passed at once does not count them.

**Tests.** `test_heavy_noise_alone_does_not_restart_the_group`, `test_one_senders_failures_are_no_jam_that_puts_off_a_new_era`.
