# fetch-latest-trusts-a-disk-that-can-be-read-again: an old message was final after passing read errors

**Found by** a model tester, once, on real processes whose disks gave EIO in short spells (load seed 7100038, which does not repeat).

**How it showed.** A node fetched its own stream's message of 338 ms, without `on_provisional`, 50 ms after that of 738 ms had been accepted.
It was the second stream of the page.

**Cause.** A disk forgets the blocks that it cannot read, so it named an older message as the stream's last. A later read for the same page
failed too, the disk scanned its segment again, and this time found everything. The page tells what is whole only at its end
([fetch-latest-gives-an-old-message](fetch-latest-gives-an-old-message.md)), which assumed that reads can only lose entries. So it vouched for
the whole log. The run does not record its read errors: this cause is inferred from the answer, and the test gives one of the same shape.

**Fix.** While part of the disk cannot be read, the page notes what is whole before its first stream and after each loss, and vouches for no
more than all of those ranges share. The asker then turns to another disk, or calls the answer provisional.

**The same mistake elsewhere.** None was found, by reading alone. Pages for a replay, a sender's search, a mend or a refill end at the first
read that fails, and claim nothing beyond it. Lists read no entries, and name no era while part of the disk cannot be read.
One lead is untested: sealing and trimming can scan a segment without `notice_changes`, so until the next read or the end of that sync
`DiskLog::latest` may know of a loss that `held_from` does not.

**Cost.** None on the wire without read errors. With them, a fetch may ask one more disk.

**Test.** `Latest.IsRightWhicheverReadsFailAsThePageIsWritten`. Without the fix, 13 of its 254 patterns of errors give an old message as final.
