# spread-resume-ignores-local-disks

**Found by** a test of the operator's tools (a model that did not write the code).

**How spread-resume-ignores-local-disks showed.** A local run resumed over TCP started from blank disks and repeated its positions. Gathering then overwrote the real disks.

**Cause.** Nothing compared the disks that computers start on with the record.

**Fix.** Each launcher's greeting says how far its disks reach. The resume is refused if no disk reaches the first accept of the last part that had one. That covers out-of-date gathered copies too. A `--dir` with copied disks is accepted. Counting blank disks against f was rejected: it refuses runs whose one whole disk can refill the rest.

**Cost.** A run whose disks are all lost can no longer be resumed.

**Test.** `test_a_local_run_is_spread_only_with_its_disks`, in `tests/system/storage/test_stored_data.py`.
