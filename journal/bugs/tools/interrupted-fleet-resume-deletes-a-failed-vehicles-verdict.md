# interrupted-fleet-resume-deletes-a-failed-vehicles-verdict

**Found by** a tester (a model), at 54b18277.

**How it showed.** After Ctrl-C of a resume, a fleet exited with 130, although a vehicle that was still waiting had broken Durability.

**Cause.** A vehicle that never started counted only as missing.

**Fix.** Its record's failures count, under `failed_without_result`. Its old summary is not put back, since that could pass for this resume's.

**Cost.** None.

**Test.** `test_an_interrupted_resume_still_fails_for_a_vehicle_that_it_did_not_reach`.
