# disk-of-another-run-is-replayed-as-final

**Found by** a test of the operator's tools (a model that did not write the code).

**How disk-of-another-run-is-replayed-as-final showed.** One disk of another run was taken for the run's own. Final replays returned its messages, and refills spread them.

**Cause.** Nothing on a disk named its run, and every run's positions start alike.

**Fix.** Each start or resume adds a word to a lineage, which the record and each disk hold (docs/record.md). One id for the run would not do: a copy that is resumed separately has the same id and other entries. An unmarked disk is held against the record's deliveries.

**Cost.** One small synced file for each disk at each start. Frames and blocks are unchanged, so firmware has no such mark.

**Test.** `test_a_resume_refuses_a_disk_of_another_run`, in `tests/system/storage/test_one_log.py`.
