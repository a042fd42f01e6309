# pool-ends-flights-when-a-posting-is-missing

**Found by** running the test of a standby while its servers and workers were stopped at random.

**How it showed.** After a server that had been cut off came back, every worker killed its copy of the vehicle and began the job anew.
A vehicle that cannot be replayed would have been lost.

**Cause.** A worker took a job that was not in the engine's list to be over. The engine can leave a job out for a moment, and forgets it when it loses its disks.

**Fix.** A job's removal is written down. Without that, a worker keeps a job whose tasks it is running for an hour.

**Test.** `test_pool_fleets.py`: `test_such_a_vehicle_flies_on_while_only_the_servers_forget_it`.
