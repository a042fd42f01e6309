# resumed-live-backup-breaks-timeliness

**Found by** a tester (a model), at eebc6c1a.

**How it showed.** A backup whose disks were copied 2 s apart resumed with Timeliness and Recovery broken.

**Cause.** The last disk alone had the newest entries, so the protocol rightly put their refill first. The checker had not seen them accepted, and knew of no disk fault.

**Fix.** After a record that breaks off, the checker looks at all the disks' first lists. If more entries past the record are on f or fewer disks than can wait for an accept, the other disks are old, and those entries are scarce.

**Considered.** Without that threshold, each plain kill would excuse a stretch. Counting the older disks as lost would put the run past the limits for good.

**Cost.** None.

**Test.** `test_disks_that_were_copied_one_after_another_resume_without_a_breach`.
