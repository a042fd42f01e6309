# full-disk-damages-the-record

**Found by** `test_a_resume_on_a_full_file_system_is_refused_and_works_once_there_is_room`, once other changes had moved the point at which the file system fills.

**How it showed.** A run stopped for lack of space. With room again, `--resume` was refused: "record.kr is damaged: a chunk fails its checksum".

**Cause.** A file stream keeps a buffer that was written only in part, and writes all of it again as it closes. If room has come back by then, as when the computers' files are trimmed, the torn chunk is followed by a second copy of its start. That is damage, and no torn tail.

**Fix.** The record is written without a buffer, so nothing follows a failed write.

**Cost.** Up to three more system calls in 250 ms of bus time. A record that is damaged in this way already is still refused.

**Test.** `FullDisk.LeavesARecordThatCanBeReadEvenIfRoomComesBackBeforeItIsClosed`.
