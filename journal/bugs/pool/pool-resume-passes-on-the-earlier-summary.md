# pool-resume-passes-on-the-earlier-summary

**Found by** killing a resumed vehicle's process on a worker in its first 30 ms.

**How it showed.** The fleet passed, although that vehicle had not flown its new part.

**Cause.** The worker's copy of the earlier run still had its summary, which was taken for the result of the flight that had died.

**Fix.** The summary is deleted when the run arrives, before any flight begins from it.

**Test.** `test_pool_fleets.py`: `test_a_resume_outlives_its_machine_its_command_and_a_cancellation`.
