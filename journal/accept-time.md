# An accept within 50 ms

## The kinds

Of 8,000 campaign runs from seed 41000000, 20 missed the time to an `accept`. Their histories or traces show one kind. More than f
disks are away or failing, so the frontier stands still. A computer comes back, and is the (f+1)th. It must fetch a snapshot, and then all that
has waited, before it may announce anything.

The promise allows 50 ms from its return. A message that was delivered 35 ms before the return has only 15, since a stretch of three syncs then
lies inside its own 50 ms. In a typical run the snapshot takes 2 to 4 ms, the rinse 2 to 5, a page of 55 entries 8 to 15, and the sync 5.

## The roofline

At an application load of 65%, a wait of W ms leaves 0.65 W ms of frames to copy. Pressing pages go ahead of the slowest class, which leaves
them about a third of the channel. So the copy takes 2 W, and 50 ms covers a wait of about 20. `accept-late-after-restart` waits for 112 ms.
With the whole channel, and no data at all, its copy would still take longer than the promise allows. No order of copying helps, since
the oldest messages are all due at once.

## What was tried

`kestrel campaign --kinds crash,sync_fail,disk_full --seeds 700 --seed 51000000` makes the kind common.

| change, alone | runs that miss | kept |
| --- | --- | --- |
| none | 33 | |
| a computer whose pages are awaited puts off its rinse | 28 | yes |
| the first page has 12 entries, and each is half as long again | 32 | no |
| no sync begins between pages unless one has brought something | 33 | no |
| all three, with a first page of 16 | 26 | no: within the noise of the first |

Pages in 29-bit frames would gain 8%, and were not built. The kind remains, and is a breach.

## A slow bus

No accept was late in 1,100 runs of `slow-bus` shapes inside a proof for crashes. But at 125 kbit/s a deadline of 110 ms is still *prompt*, and
outranked the announcements, which are frames there. One burst of 40 messages made accepts late with no fault, on a proved vehicle.

Where one release of the urgent and prompt streams is longer than an accept has left, announcements now go before prompt data. Of 400 campaign
runs of that vehicle, 245 failed before and 3 after. Its burst is no longer proved, since the announcements now count against it. Other plans
are unchanged, because a failing disk makes announcements take 40% of such a bus. 4,000 random runs had as many failures, to within one.

## A slow disk

With syncs of 30 ms, a message that just misses one waits for 60. A computer used to sync back to back, even with nothing to write. Where syncs
are that slow it now begins one only for a new entry, so `slow-disk-start` holds. A busy vehicle with syncs of over 24 ms cannot keep the promise.

## A real disk that fails

`test_real_syncs` failed now and then, by a seed that came from the process id. With fixed seeds the failure did not return in 220 runs at 30% of failed
syncs, or in 36 at 45%, so its cause is inferred.

A quiet sync leaves the real `fdatasync` until the announcement, up to 32 ms later. A real failure is recorded from when it is seen, so the disk counts
as writable meanwhile, and three failures in a row then break the promise. A disk that has failed once now gets no more quiet syncs in that life.
That leaves only first failures. To close those too would take about four times as many real syncs on every healthy disk.

## A light vehicle

The promise cannot be kept even at 6% load, with one message every 2 ms. After an absence of A ms, the messages up to 35 ms before the return are due 15 ms after it, and a sync takes 5 of those.
That leaves 10 ms for (A − 35) / 2 frames of 0.115 ms, so no protocol manages A over 210 ms. Ours needs 3 ms for its snapshot and shares the bus, and manages about 90 ms.

Now that syncs overlap, pages of 32 entries were tried again. They reach 93 ms, and 26 of the 700 runs miss where 30 do. Pages of 16 give 31. That is within the noise, so they were left out.
