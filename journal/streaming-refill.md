# A refill as a stream of short pages

## The problem

With [a budget](spare-time-budget.md) for lists and inquiries, the refill still lost accepted messages inside the stated limits. A generator replaced every disk in turn, each as early as the promise allowed, beside one repeating fault.
Of 386 such plans, 17 lost data. In each, the fault struck a computer every 3 to 80 ms. Traces showed five causes.

1. **A missed frame cost the rest of a long page,** and the asker noticed only at the next checksum. A computer that was off the bus for 1.8 ms in every 9.5 got about a fifth of what the promise counts on.
2. **A holder without a log could not send.** It was not sure of the group's plan until it had rejoined, and it failed again before that.
3. **A computer that kept failing took the refill from a steady one,** since its table was out of date.
4. **Its rejoins took up to half of the spare time.** Each needed a snapshot and a rinse, and set off lists and inquiries.
5. **A page waited for the sync that was under way,** so a crash took up to two syncs' worth.

## What was built

- One ask now starts a stream of pages. Each has its own head, position and checksum, so a listener can begin with any. That replaced the checksums for quarters of a page, and the asker's choice of its length.
  The server adds 48 bytes to each page, and cuts the length to a quarter when one is broken off. The computer in the first example now gets 60%.
- A computer may copy once it has heard an anchor or a banner with its plan, and for as long as it goes on hearing vouches. A banner follows each ask that names a computer outside the view.
- A computer outside the view gives way to another asker for 100,000 bit times. If nobody asks, a holder does.
- A node that has just rejoined, or has had two snapshots, waits up to 150 ms for the next. That mirrors the promise, which allows for one rejoin of each node in 200 ms.
- Without a group, the computers put off calling an era for up to 100 ms while a lost disk's pages pass. That one rule holds back rinses, joins, lists, inquiries and all data.
- A page begins a sync of its own, if the disk can do several at once.

## How designs were compared

The hard set has 380 plans in which a fault strikes a computer, or both buses, every 3 to 25 ms, or the power fails every 50 to 115 ms. The table counts losses among the 72 that had lost data in either of two early builds.
Any change of timing moves a count by about three.

| design | lose, of 72 |
| --- | --- |
| Before | 61 |
| Only copying without a log | 55 |
| Only holders that ask when nobody does | 61 |
| Only overlapping syncs | 63 |
| Only a smaller credit for lists | 63 |
| The stream of pages, with the first three of those | 57 |
| And snapshots rationed for each node | 52 |
| And the restart put off while entries are scarce | 48 |
| Or during any refill, with the smaller credit | 41 |
| And outsiders giving way | 39 |

From that last design, each part was then taken out by itself. The count was 40 without overlapping syncs, 42 without the ration, and 39 without the smaller credit. Those three lost 15 to 25% more messages.
Three other rules made no difference, and were dropped: passing the turn on when the asker pleads, not counting a pleader's copies, and letting a computer that has just started plead at once.

Of the 124 `tight` plans that some build had lost, 56 lost data with the stream. It was 62 if an ask's length was always rounded up, 57 with a shortest page of 160 bytes, and 56 with half the growth.
The older rule that spaces all snapshots during a refill seemed needless beside the ration, but it brought 56 down to 51, so it stays.

## Wrong guesses

- Four small fixes to the old pages were expected to cure most of the hard set. Together they lost 63 plans of 380, against 61. No single cause dominated.
- A ration of snapshots at first made things worse, because a computer could not copy until it had one.
- Long streams have few asks, and the others had learnt from asks what they had missed. A new disk then took a page that it had not heard for scarce, and data gave way for nothing in 5 of 2,000 campaign seeds. Pages now tell it that.
- A joiner waited for the rest of a broken snapshot until slower frames had passed. It did not count a refill's, so while all slow data gave way it waited for ever.
- The checker ended a disk's time as lost only every 10 ms. So it called 48 of the 61 losses past the limit, although each swap came just after the ideal refill had ended. It now works that out at the swap itself.
