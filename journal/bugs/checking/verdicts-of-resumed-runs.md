# verdicts-of-resumed-runs: two sound runs were blamed, and a loss passed

**Found by** model testers.

| how it showed | cause | fix |
| --- | --- | --- |
| After a live backup was restored, a refill of the usual speed broke Recovery. | Entries past the record's end counted as accepted only if the disks differed, so the log seemed a quarter of its length. | What f+1 disks list counts as accepted. |
| A resume that removed the cross-link was held to that link's refill time. | The power returned in the microsecond in which the part before ended, and that part's vehicle was taken. | After a resume, the vehicle is the new part's. |
| A resume passed a log with the same block rotten on every disk, and `check` failed it. | The verdict skipped files whose size and times were unchanged. | It reads everything once the computers have said that no disk holds an accepted message. |

The invariant is that *a verdict goes by all that the disks have told the record*.

**Cost.** None in a sound run. Rot that no computer has come to yet is still found only by `check`.

**Test.** `test_a_refill_has_time_for_what_the_disks_have_beyond_the_record`, `test_a_refill_is_not_held_to_a_link_that_the_resume_has_removed` and `test_a_resume_tells_of_a_block_that_its_computers_find_rotten_on_every_disk`.
