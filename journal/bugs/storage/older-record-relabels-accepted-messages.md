# older-record-relabels-accepted-messages

**Found by** a test of the operator's tools (a model that did not write the code).

**How older-record-relabels-accepted-messages showed.** After a record was restored from a backup, a resume gave accepted messages to another stream.

**Cause.** Only the record maps places to names, and it was never compared with the disks.

**Fix.** A disk whose lineage goes past the record's is refused. An unmarked one is refused if it names a stream or node that the record lacks.

**Cost.** A record that was copied before the last resume cannot be resumed.

**Test.** `test_a_record_that_is_older_than_its_disks_is_not_resumed`, in `tests/system/storage/test_one_log.py`.
