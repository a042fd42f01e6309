# restore-over-the-folder-relabels-messages

**Found by** a test of the operator's tools (a model that did not write the code), at 48a7129e.

**How restore-over-the-folder-relabels-messages showed.** A backup that was unpacked over a run left the newer segments. A resume gave their messages another stream's name, or let their retention limit delete the log.

**Cause.** The old mark came back with the backup, and a marked disk was never held against the record. Also, each amendment of a part's info counted as a kill,
after which any era was allowed.

**Fix.** A resume is refused if a disk has a stream that the record lacks, or messages of a later era than a finished record has. A mark file for each part, which
would outlive the unpacking, was rejected: that of a refused resume would disown a sound disk copied over it.

**Cost.** A resume opens each marked disk once more. After a backup of a live run, newer segments with the same streams pass, unless they
would drop the log ([backup-of-a-killed-run-is-erased](backup-of-a-killed-run-is-erased.md)).

**Test.** `test_a_backup_that_is_unpacked_over_the_folder_is_not_resumed`, and the same on rigs.
