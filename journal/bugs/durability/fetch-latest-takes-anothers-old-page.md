# fetch-latest-takes-anothers-old-page: an answer was older than the call

**Found by** a recorded run under load, checked against every promise (a model that did not write the code), at 59ef98c9.

**How it showed.** A node fetched values 300 positions older than ones that it had been delivered.

**Cause.** Any `latest` page from the right stream was taken, however long ago it had been written.

**Fix.** The page tells where its disk ended. One that ends before the asker's survey does is ignored, or, if it was for this node, sends it
to another disk.

**Cost.** 14 bytes in each `latest` page.

**Test.** `Latest.IsNotTakenFromAPageThatWasWrittenBeforeTheCall`.
