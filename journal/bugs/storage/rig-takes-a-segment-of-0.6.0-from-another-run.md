# rig-takes-a-segment-of-0.6.0-from-another-run

**Found by** the developer (a model) of the fix for copied-segment-of-another-run-replaces-accepted, whose folder in shared/bugs it shares.

**How it showed.** Another run's segment, copied over one on a rig before the first resume with 0.7.0, was resumed and served.

**Cause.** A label of 0.6.0 lists no blocks, and only disks in the run's own folder were held against the record.

**Fix.** Before it welcomes a launcher with such a disk, or an unmarked one, the bus asks for the sums of all its entries, cut where the checker's own sums end (`sim/disk_audit`).
A piece that is only a part of one of those is summed up from the record. Where `--keep` has dropped that, it is compared with gathered copies of the other disks, and the bus asks for them.

**A tester of the fix** (a model) found longer-segment-of-0.6.0-adds-messages-that-were-never-sent: a run that was the same until ours lost its power differs nowhere, and only has more.
In the run's folder too, such a disk is now refused if it goes past its era's last delivery, unless a computer wrote or listed that or the record lost its tail there. `test_such_a_segment_is_refused_if_it_only_goes_on_for_longer` shows it.

**Considered.** Sums in the greeting do not fit in it, and a launcher does not know by then which of its shelved runs is meant. To send the checker's sums to the launcher passes a segment that is shorter than one of them.

**Cost.** One reading of each such disk, once. An incomplete one also costs a reading of the record, during which a running bus stands still. The link has version 10.

**Tests.** `test_a_rigs_segment_of_another_run_is_refused_although_its_label_lists_no_blocks` and `test_a_rigs_own_old_disk_with_such_labels_is_resumed`.
