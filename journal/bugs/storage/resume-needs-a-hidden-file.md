# resume-needs-a-hidden-file

**Found by** a test of 0.5.0 from outside (a model that did not write the code).

**How it showed.** A copy made with `cp -r run/*` could not be resumed.

**Cause.** A folder was ours only if it had the hidden mark.

**Fix.** A run's folder is also known by its record, a rig's by its id, and a fleet's or campaign's by its vehicles or ledgers. A new volume's `lost+found` no longer makes a folder used.

**Test.** `test_a_copy_without_hidden_files_serves`, in `tests/system/storage/test_moved_folders.py`.
