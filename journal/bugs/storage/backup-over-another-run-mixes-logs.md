# backup-over-another-run-mixes-logs, live-backup-over-newer-disks-resumes

**Found by** a tester of the tools (a model), at cb807c0b.

**How it showed.** A backup was unpacked over a folder that had since held another, longer run. It resumed, and a final replay gave the other run's messages. A backup of a running vehicle, unpacked over a later part, resumed too.

**Cause.** The backup replaces a disk's mark and its first segments, and leaves the newer ones. Those were told only by their eras and streams, and every first era is alike.

**Fix.** Each segment has a label, a copy of the mark from when it was begun. A disk whose labels are another log's is refused, and one with later labels counts as that later disk. A segment without one, as of 0.4.0,
has the disk held against the record. That also covers a segment which is copied into a running computer's folder, known until now only by reading.

**The fix caused three bugs,** which a tester of it (a model) found. A missing label threw away a sound mark, so another run's disk passed for unmarked (foreign-disk-with-a-lost-label-is-read,
rig-adopts-a-foreign-disk-with-a-lost-label). Now whatever is left can disown a disk, and damage only stops it from passing unchecked. And a damaged label was taken for a stray segment (flipped-label-keeps-a-rigs-computer-off).
`test_another_runs_disk_is_known_by_what_is_left_of_its_marks` and `test_a_damaged_label_does_not_keep_a_rigs_computer_off` show those.

**Considered.** A file that names the highest segment would also catch a backup over the same part. But it cannot tell this log's segments, which `log` should read, from another's.

**Left.** A foreign segment that is copied alone over one of the same name has that one's label. That was mended later: see copied-segment-of-another-run-replaces-accepted.

**Cost.** One small file for each megabyte of log.

**Tests.** `test_swapped_disks.py`: `test_segments_that_a_backup_leaves_in_place_do_not_join_its_log` and `test_a_segment_that_is_copied_into_a_running_computers_folder_is_not_adopted`.
