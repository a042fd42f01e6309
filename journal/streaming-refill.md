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

## Results

None of these plans had been used in development. The first kind replaces every disk as early as the promise allows, and seven in eight have a repeating fault. Their times were fitted to the earlier build, so every loss is counted, inside the limits or not.

| plans | how many | lose data before | lose data now |
| --- | --- | --- | --- |
| Beside a repeating fault, on classic CAN | 412 | 46 | 23 |
| The same on CAN FD | 170 | 2 | 2 |
| `single` | 465 | | 0. A rejoin is late in 5, all on one vehicle at 125 kbit/s. |
| `stated` | 671 | | 0 |
| `full` | 814 | | 3, of which 2 are inside the limit |
| `tight` | 1,026 | 169 with 0.5.0 | 52, all past the limit |

The first two rows lost 10,717 messages before, and 4,045 now. The `tight` plans were timed for a bus that musters have made lighter, which is hard on 0.5.0. Of 1,012 that were drawn before musters, it loses 68 and this design about 55.

In the `full` plan that is past the limit, a flapping computer made entries seem safe for a moment, ten times a second. The refill therefore never counted as starved. That is fixed, and the plan now loses nothing.
In the other two the power fails near the end of a refill that has no margin, and takes the page under way.

## What is left, and why

The promise counts an entry as copied once a frame could have carried it. Four costs lie between that and a real disk.

- **A sync takes 5 ms.** A computer that lives for 7 ms can keep at most 2 ms of copying, where the promise counts 7. A steady disk must then get the rest in the time that the ideal refill needs for one disk.
  A refill's frames carry an entry in 101 bit times against the ideal 114, so it fails as soon as other frames take a ninth of the spare time.
- **Finding out what is missing takes 4 to 6 ms** after each start. That is a hello, a call, the lists and an ask.
- **Slow software leaves gaps.** With `reaction_us = 200`, two mailboxes leave a classic bus idle for a fifth of the time, and an FD bus for over half.
- **Errors silence senders.** They rest after each burst, and one that is error-passive sends no page. With 30% noise, or buses that die every 3 ms, the first round of lists took 200 to 400 ms.

The last is the one to work on next. A holder could begin on a blank disk's notice alone, with no round. A last holder that keeps failing also gets too little, since it is asked only once it has been heard again.

Three more changes were tried on the hard set, and cured no plan: a sync for each page even while another is to be announced, a first page of 400 bytes, and keeping the ration on while the server has no table. The first and last lost 12 to 18% fewer messages.
