# empty-record-blocks-a-fleets-resume

**Found by** a test of the fixes that keep stored data (a model that did not write the code).

**How empty-record-blocks-a-fleets-resume showed.** One empty `record.kr`, as a kill at the start leaves, refused the whole fleet's resume.

**Cause.** Any record counted as a run.

**Fix.** An empty one does not, so that vehicle starts afresh. If its disks have data the resume is still refused, and says what to do.

**Cost.** None.

**Test.** `test_a_vehicle_that_was_killed_as_it_began_starts_afresh`, in `tests/system/storage/test_kept_files.py`.
