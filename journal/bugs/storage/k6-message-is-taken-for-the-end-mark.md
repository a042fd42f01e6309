# k6-message-is-taken-for-the-end-mark: K6, a payload that ends like the end mark

**Found by** a follow-up of leads in the core (a model that did not write the code), at 59ef98c9.

**How it showed.** A log of exactly 64 KiB lost its last message on every disk.

**Cause.** The mark of a file that was never closed is in band, and a payload can have its bytes.

**Fix.** A mark that lies inside an intact block is none. Padding the file would not have helped disks that are already written.

**Cost.** None.

**Test.** `Files.AMessageThatEndsLikeTheEndMarkIsKept`, also with zeros after the false mark.
