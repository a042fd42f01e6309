# flatsat-status-shows-0-to-refill-too-early

**Found by** the lead (a model), in a failed run whose verdict said that more than f disks had been lost at once, although its script had waited for `status`. It has no folder in shared/bugs.

**How it showed.** In that run the note was false. The checker counts a disk as lost until the declared adapters could have refilled it, and vcan is far quicker. A copy of the disk, taken as `status` shows 0, holds the whole log.
But that test found `status` wrong in two other cases. It showed 0 for an idle computer whose disk had been pulled, and for computers that had just been stopped.

**Cause.** `status` believed what a node had said up to 200 ms earlier. And a stack hears of a loss only with its next sync.

**Fix.** `status` waits for what each node says after it was asked. Before it says that, a computer scrubs its disk if the folder has changed, and shows 1 to refill until its stack has been told of the loss.
A computer that started with an empty disk records `refilled`, which ends the checker's count. That is the product's own word, but it can only take the note away, and so excuses nothing.

**Cost.** `status` takes up to 20 ms longer, or 200 if a node is stopped. One `stat` in 20 ms.

**Test.** `tests/system/flatsat/test_flatsat_status.py`.
