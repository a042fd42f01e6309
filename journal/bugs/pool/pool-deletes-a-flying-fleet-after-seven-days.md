# pool-deletes-a-flying-fleet-after-seven-days

**Found by** a tester, a model that did not write the code.

**How it showed.** Seven days and an hour after it was submitted, a flying fleet's records were deleted without a word.

**Cause.** Every message in the engine expired after seven days, failures and early results among them. A worker dropped a job that had been missing for an hour.

**Fix.** Nothing expires in the engine, and streams that 0.6.0 made are changed. A worker posts a job again if the engine loses it.
The first server removes only jobs that it has seen stopped or removed for seven days, by its steady clock.

**Cost.** A job that nobody collects or cancels stays for good. The seven days begin again when that server's `pool join` does.

**Test.** `test_pool_records.py`: `test_nothing_of_a_flying_job_expires_and_its_worker_posts_it_again`. It reads the streams' settings, since setting a server's clock ahead works only on x86-64. The removal after seven days has no test.
