# forgotten-resume-deletes-a-sensor-rigs-logs

**Found by** a test of the fixes that keep stored data (a model that did not write the code).

**How forgotten-resume-deletes-a-sensor-rigs-logs showed.** A new run deleted the logs of a launcher that has no computer.

**Cause.** A folder with no disk and no record counted as empty.

**Fix.** A launcher's logs are set aside, and come back when their run is resumed.

**Cost.** None.

**Test.** `test_a_forgotten_resume_keeps_the_logs_of_a_rig_without_a_computer`, in `tests/system/storage/test_kept_files.py`.
