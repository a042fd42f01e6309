# pool-resume-deletes-the-only-sound-record

**Found by** a tester, a model that did not write the code.

**How it showed.** A byte of an old volume changed on the worker during a resumed flight. The command then deleted the sound copy.

**Cause.** The folder is hashed as it lands, so damage before that is sealed in. Only the outlines were compared.

**Fix.** Before the earlier runs are deleted, each of their volumes that was not dropped, and each file that a run does not write, must be the start of the one that came back. Otherwise they are kept, and the file is named. Nothing is copied back, since either copy may be the damaged one. Disks change in a flight, and are not compared.

**Cost.** Both copies of the earlier record are read once.

**Test.** `test_a_resume_keeps_the_earlier_run_if_a_worker_has_damaged_its_copy`.
