# time-goes-back-on-a-live-backup

**Found by** a tester of the fixes (a model), at 0f326dc3. It is the rest of [time-goes-back-after-a-killed-bus](../time/time-goes-back-after-a-killed-bus.md).

**How it showed.** A running vehicle's record was copied, and its disks over a second of bus time later. On a resume of the copy, `now` began before times that are in logged messages.

**Cause.** A resume leapt 1 s past the record's end, which covers a kill. Nothing on a disk said how late it was written.

**Fix.** A *date* block of 36 bytes goes ahead of the first entries of each second, and of each segment. A resume starts after the latest date of any disk.
Launchers give their disks' dates in their greetings. One that comes after the clocks are set is turned away while its disk is of the future.

| considered | why not |
| --- | --- |
| Leap by the entries that the record lacks, at the vehicle's rate. | Programs may send far less than they declare, so that gives no bound. |
| A file with the time, beside the segments. | It can be copied before them, just as the record was. |
| Refuse every copy whose disks are ahead. | A killed bus leaves them ahead too. |
| The date as a closed range past every position. This was the prototype, and it passed the test. | The core lists and copies closed ranges, so each reader would have to filter it out. Retention already did not: by the code, it keeps any segment that closes such a range, and so would have dropped almost none. |

**Cost.** Disks of 0.5.0 and earlier have no date. That release steps over a date block as it does over damage, and finds every entry.

**Tests.** `tests/disk/date_test.cpp`, and the last three of `test_resumed_time.py`.
