# fetch-latest-gives-an-old-message: a countermanded command came back as final

**Found by** a test of the clients (a model that did not write the code), at 59ef98c9.

**How it showed.** After one `disk_corrupt`, 11 of 60 seeds fetched OPEN for SHUT, and nothing for another stream, without `on_provisional`.

**Cause.** The asker judged the page by a survey from before it was written. The read that found the damage left its stream out, and made
the disk forget the block, so later streams got older messages.

**Fix.** A `latest` page ends its writing by telling the highest range that its disk has whole, above any entry that it had to leave out.
The asker doubts by that and by its survey, and turns to another disk if one now lacks less.

**Cost.** 14 bytes in each `latest` page.

**Test.** `Latest.ComesFromAnotherDiskWhicheverByteIsFoundFlipped`; `test_fetch_latest_is_right_whichever_byte_of_a_disk_is_flipped`.
