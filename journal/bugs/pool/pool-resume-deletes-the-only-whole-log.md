# pool-resume-deletes-the-only-whole-log

**Found by** a tester, a model that did not write the code.

**How it showed.** A cleaner deleted old segments from a worker's folder while a resumed vehicle flew there. The vehicle came back without 3,972 accepted messages, and the command deleted the earlier run that still had them.

**Cause.** Before that deletion, the record, the logs and the user's files were compared, but not the disks.

**Fix.** Every entry of the earlier run's agreed log must be in the new one, unless a retention limit has dropped it. The tester proposed going by the verdict, but damage can also come after that.

**Not changed.** That flight still breaks Durability, as it would on one machine. Its disks did lose the messages, and a failure that was seen is never flown away.

**Cost.** Both logs are read once more at the end. An entry that was never accepted, and that the resume has rightly dropped, also keeps the earlier run.

**Test.** `test_a_resume_keeps_the_earlier_run_if_a_worker_has_lost_some_of_its_log`.
