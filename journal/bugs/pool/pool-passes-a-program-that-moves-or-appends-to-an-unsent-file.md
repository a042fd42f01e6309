# pool-passes-a-program-that-moves-or-appends-to-an-unsent-file

**Found by** a tester, a model that did not write the code.

**How it showed.** A program that read an unsent file and then renamed it passed on the pool. So did one that appended to it and then read it.

**Cause.** The repeat of the task no longer found the decoy. And any write ended the watch on one.

**Fix.** A decoy that was read is laid afresh. A read after a write counts if the file still begins as the decoy did.

**Cost.** Two inotify watches for each decoy.

**Test.** `test_a_read_is_noticed_although_the_program_changes_the_file`.
