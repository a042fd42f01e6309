# resume-runs-on-a-later-version-disk

**Found by** a follow-up of leads in the tools (a model that did not write the code).

**How resume-runs-on-a-later-version-disk showed.** A resume on a disk of a later format ran to its end on the other disks, and then gave status 2.

**Cause.** Only that disk's computer opened it, and its error counted as a crash.

**Fix.** `admit` opens each local disk, and `kestrel node` each of its own, before anything is written.

**Cost.** A resume opens each disk once more.

**Test.** `test_a_resume_on_a_disk_of_a_later_version_changes_nothing`, in `tests/system/storage/test_stored_data.py`.
