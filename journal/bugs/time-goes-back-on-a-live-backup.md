# time-goes-back-on-a-live-backup (open)

**Found by** a tester of the fixes (a model), at 0f326dc3. It is the rest of [time-goes-back-after-a-killed-bus](time-goes-back-after-a-killed-bus.md).

**How it shows.** A running vehicle's record is copied, and its disks over a second of bus time later. On a resume of the copy, `now` begins before times that are in logged messages.

**Cause.** A resume leaps 1 s past the record's end, which covers a kill. Nothing on a disk says how late it was written.

| considered | why not |
| --- | --- |
| Leap by the entries that the record lacks, at the vehicle's rate. | Programs may send far less than they declare, so that gives no bound. |
| A file with the time, beside the segments. | It can be copied before them, just as the record was. |
| Refuse every copy whose disks are ahead. | A killed bus leaves them ahead too. |
| A block with the time in the log itself. | This is the fix. It adds to the disk's format, and rigs must tell the bus before it sets its clock. It was not built. |

**Test.** `test_time_goes_on_past_disks_that_were_copied_long_after_the_record`, expected to fail.
