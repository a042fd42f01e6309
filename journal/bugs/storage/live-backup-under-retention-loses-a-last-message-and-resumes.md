# live-backup-under-retention-loses-a-last-message-and-resumes

**Found by** a model tester.

**How it showed.** A tool listed a running vehicle's files, and read them a second later, just as the computers dropped a log file. The copy resumed, and `fetch_latest` gave a final answer without the accepted setting.

**Cause.** The last messages had moved to a file that was not on the list, and the old file was gone. A resume asked only for the record's newest accept.

**Fix.** The invariant is that *a copy resumes only if `check` finds its log whole*. Under a retention limit, a resume of a record that breaks off first judges the disks, and refuses if they lack anything, unless the run was past a stated limit.
Without a limit no file is ever dropped, so a copy can lack only the log's end, which was refused already.

**What else was tried.** Keeping a dropped file for a while only moves the window, since a copy can take any time. It was not built.

**What is left.** A last message that was sent after the record was copied is not known to that check.

**Cost.** Such a resume reads the retained log once more.

**Test.** `test_a_copy_that_missed_a_log_file_is_refused_before_anything_changes`.
