# fleet-opens-the-files-of-private-folders-to-every-local-user

**Found by** a model tester.

**How it showed.** Any user could read the copy of a key from a folder of mode 700.

**Cause.** Folders were made with the default mode.

**Fix.** A copy's root has mode 700, and each folder and file has its original's mode and group. What is kept is closed to those who cannot reach the working directory.

**Cost.** Access control lists are not copied.

**Test.** `test_a_copy_is_private_and_a_new_fleet_keeps_a_killed_ones_files`, in `tests/system/tools/test_working_copies.py`.
