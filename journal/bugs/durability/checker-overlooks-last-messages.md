# checker-overlooks-last-messages

**Found by** testers (models) at 03a5c694, in three forms.

**How it showed.** The summary called a disk refilled while it lacked 121 of 400 last messages. `kestrel log` exited with 0 when no disk had one. And `analyze` printed 3 s and 4 s for refills that took 6.4 s and 11.5 s.

**Cause.** Each took the log to begin at the retention limit. `analyze` also took the limit for `disk_retention_s` at the mean rates, whereas it is a count of messages at the highest rates, and a state holds it back.

**Fix.** What is promised of the log is promised of the last messages. The checker follows which disk has synced each, `log` asks the checker's own question, and `analyze` counts from the disks' own options, with each state's checkpoints and a last message of every stream.

**Tests.** `LastMessage.MustComeToANewDiskInTime`, `test_the_checker_notices_that_no_disk_has_a_last_message` and `test_analyze_allows_for_all_that_the_disks_keep`.
