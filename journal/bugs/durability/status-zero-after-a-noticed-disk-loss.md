# status-zero-after-a-noticed-disk-loss

**Found by** a tester, a model that did not write the code.

**Showed:** a log file was deleted under a running computer. `status` went back to 0 and 0 with nothing copied, for up to 4 s. Deleting the other two in that time lost 490 accepted messages.

**Cause:** the disk noticed, but nothing told the refiller, which counted only after a view or every 4 s.

**Fix:** `Store::losses` rises whenever the disk finds that it holds less. The computer looks after each sync, shows at least 1, and calls a census.

**Cost:** one census for each loss. Such a refill goes in spare time, and does not press unless the computer has also left the view.

**Test:** `Refill.BeginsAsSoonAsADiskFindsThatItHasLostEntries`.
