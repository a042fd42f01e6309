# fleet-resume-loses-folders-links-and-renames-of-its-programs

**Found by** a model tester.

**How it showed.** After a resume an empty folder, a link and a renamed large file were gone, and a replaced file had its old text.

**Cause.** Only regular files were kept, and only if their modification time had changed.

**Fix.** Every kind of name is kept. It counts as changed unless its inode and its time of change are those that it was given with, which no program can arrange.

**Cost.** One `lstat` for each name at a run's end.

**Test.** `test_every_kind_of_change_is_the_runs_own_and_is_kept`, in `tests/system/tools/test_working_copies.py`.
