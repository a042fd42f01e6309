# audit-of-old-disks-is-skipped

**Found by** a tester, a model, as two leads from reading [an earlier fix](rig-takes-a-segment-of-0.6.0-from-another-run.md).

**How it showed.** A disk of 0.6.0 with a segment of another run was resumed in two ways. Under `--keep`, the other disks had been gathered too early to have those positions. Or the disk had been gathered from a rig,
and its computer's program was then started by hand, without `kestrel node`.

**Cause.** The audit gave up asking once every other disk had a folder, whatever that held. And a resume leaves the disks of rigs to their launchers, while a program that is started by hand has none.

**Fix.** It gives up only if some copy reaches those positions. We first asked the checker which computers had synced them, but it had none for them. A computer without a launcher gets the checks that a launcher's disk gets, by the same code.

**Cost.** One more reading of such a disk's end. An incomplete disk of 0.6.0 under `--keep` cannot be resumed on a rig if every other disk ends before it does.

**Test.** `test_disks_that_were_gathered_too_early_vouch_for_no_rigs_segment`, `test_a_computer_that_is_started_by_hand_on_a_gathered_disk_is_audited_too`.
