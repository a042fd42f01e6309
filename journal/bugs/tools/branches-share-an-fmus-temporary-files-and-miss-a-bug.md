# branches-share-an-fmus-temporary-files-and-miss-a-bug

**Found by** a model tester.

**How it showed.** An FMU kept its level in a temporary file. Branches failed in none of 48 runs, and ordinary runs in 16.

**Cause.** An FMU's `TMPDIR`, and the folder where it was unpacked, lay outside what is copied for a branch.

**Fix.** Both are in the run's folder. Ordinary runs of a campaign get a `TMPDIR` each as well: they had shared one, so the flight that confirms a branch's failure could discard it.

**Cost.** An unpacked FMU is copied once for each family. A campaign that is killed leaves its runs' `TMPDIR`s.

**Test.** `test_each_branch_has_its_own_files_of_an_fmu`, in `tests/system/devices/test_fmus.py`.
