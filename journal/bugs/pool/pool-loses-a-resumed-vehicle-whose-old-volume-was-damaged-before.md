# pool-loses-a-resumed-vehicle-whose-old-volume-was-damaged-before

**Found by** a tester, a model that tried to break [an earlier fix](pool-passes-a-vehicle-whose-record-lost-a-volume.md), which caused this.

**How it showed.** A vehicle whose record had old damage was resumed, flown twice and reported as lost. Without the pool it resumes.

**Cause.** The worker read the volumes of earlier parts too.

**Fix.** It reads only its own part. The submitter already compares the others with those that it sent.

**Cost.** None.

**Test.** `test_damage_from_before_a_resume_costs_no_flight`.
