# fleet-resume-deletes-vehicles

**Found by** a test of the operator's tools (a model that did not write the code).

**How fleet-resume-deletes-vehicles showed.** `fleet --resume` with a smaller `--vehicles` deleted the other vehicles.

**Cause.** The fleet cleared surplus folders whether or not it resumed, and before any check.

**Fix.** Every vehicle is admitted before anything is touched, and too small a count is refused. A new fleet sets the earlier one aside. A vehicle that never started starts on a resume.

**Cost.** A resume reads each record once more.

**Test.** `test_a_refused_resume_of_a_fleet_changes_nothing`, in `tests/system/storage/test_stored_data.py`.
