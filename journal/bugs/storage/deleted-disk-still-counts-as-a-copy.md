# deleted-disk-still-counts-as-a-copy: a file without a name went on counting

**Found by** a test of the disks and durability (a model that did not write the code), at 59ef98c9.

**How it showed.** Each disk's file was deleted in turn while the vehicle ran. 5,767 messages were accepted, and the log was empty.

**Cause.** Writes, syncs and reads all went through open descriptors, which work on a deleted file.

**Fix.** A sync fails unless each file that it covers is still the one at its name, and no shorter than was written. The log then checks its
tail, and that no segment is missing. Reads open the file by name. The tail keeps its offsets, so a new file begins with a hole, and the era
is written again.

**Cost.** Two `stat` calls a sync, and an `open` a read.

**Test.** `Files.OneThatIsDeletedReplacedOrCutFailsTheSyncAndIsWrittenAgain`, `Files.EverySealedOneThatIsDeletedIsMissedAtOnce`.
