# fetch-latest-omits-stream-after-flipped-byte: a stream was left out of a final answer

**Found by** a test of the disks and durability (a model that did not write the code), at 59ef98c9.

**How it showed.** A byte was flipped in the block of a stream's last message, on one disk of three.

**Cause.** As in [fetch-latest-gives-an-old-message](fetch-latest-gives-an-old-message.md).

**Fix.** The same.

**Cost.** 14 bytes in each `latest` page.

**Test.** `Latest.ComesFromAnotherDiskWhicheverByteIsFoundFlipped`.
