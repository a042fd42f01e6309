# bus-resume-without-id-clears-disks

**Found by** a test of the operator's tools (a model that did not write the code).

**How bus-resume-without-id-clears-disks showed.** Without the file `id`, `bus --resume` made the launchers erase their disks.

**Cause.** Only that file named the run, and a missing one was made up anew.

**Fix.** The record holds the run's lineage. A launcher never sets disks aside for a resumed run: it refuses.

**Cost.** A spread run of 0.4.0 or earlier still needs its `id` for its first resume, and is refused without it.

**Test.** `test_a_bus_resumes_without_its_id_file`, in `tests/system/storage/test_stored_data.py`.
