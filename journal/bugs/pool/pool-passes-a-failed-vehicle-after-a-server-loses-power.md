# pool-passes-a-failed-vehicle-after-a-server-loses-power

**Found by** a tester, a model that did not write the code.

**How it showed.** A vehicle failed, the server started empty, and the same command flew it again and passed. The failed flight was deleted.

**Cause.** Only the engine knew of a landing, and only some commands saved a failure that they showed.

**Fix.** The outcome is kept with the shelved folder, and its worker offers it whenever the job is posted and lacks one. A later try never replaces a result.
A failure is saved where beacons and outcomes are read, so every command does it.

**Cost.** A task that comes again needs one more round trip.

**Test.** `test_pool_verdicts.py`: `test_a_failed_flight_counts_although_the_servers_lose_it_before_anybody_has_seen_it`.
