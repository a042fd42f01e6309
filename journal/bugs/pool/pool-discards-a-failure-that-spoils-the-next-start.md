# pool-discards-a-failure-that-spoils-the-next-start

**Found by** a tester, a model that did not write the code.

**How it showed.** A program's failure left a latch that failed its next start. The pool threw the seed's failure away, and blamed its machines.

**Cause.** [Our fix for sick workers](pool-worker-with-a-read-only-disk-fails-sound-seeds-and-loses-vehicles.md) started the programs again, in the folder that the seed had changed, and took their failure for the machine's.

**Fix.** That control asks only whether the machine can run the vehicle, and no longer whether its programs pass.

**Still open.** A library or file that is removed from a worker during a job is blamed on the program, as it was in 0.6.0.

**Test.** `test_pool_verdicts.py`: `test_a_failure_that_spoils_the_next_start_still_counts`. `test_a_file_that_a_worker_loses_during_a_job_fails_no_seed` is a known failure.
