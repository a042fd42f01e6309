# pool-worker-drops-its-flying-vehicles-after-a-server-outage

**Found by** a tester, a model that did not write the code.

**How it showed.** A server was down for 18 s while a worker started a second vehicle. That worker refused the job for good, and ended its first.

**Cause.** A runner waited only 10 s for the servers. Any failed start was a lasting refusal, and a refusal ended the tasks under way.

**Fix.** A runner waits as its worker does. A refusal ends no task, and the machine tries again after 2 s, and then twice as long each time, up to 64 s.
A command that finds no able machine no longer stops a fleet that has taken off.

**Cost.** A machine that can never run a job starts its programs once a minute.

**Test.** `test_pool_records.py`: `test_trouble_at_one_vehicles_start_ends_no_other_flight`.
