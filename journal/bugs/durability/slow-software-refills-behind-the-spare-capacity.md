# slow-software-refills-behind-the-spare-capacity

**Found by** an outside check (a model that did not write the code).

**How it showed.** A vehicle with `reaction_us = 4000` loses accepted messages inside the stated limits in 85 of a campaign's 3,000 seeds. Four such seeds were shrunk, and each replaces two disks 40 to 140 ms apart. Two of those were traced.

**Cause.** Each step of a refill waits for the software. A round of lists takes 12 ms or more, a snapshot up to 65 ms, and a page's parts go two to a reaction.
In the test, 23 accepted messages need 3 ms of the spare capacity. The next disk goes after 71 ms, and no page has begun.

**Could a protocol keep the data?** In that run it could: a blank disk's notice, one reaction, and 23 frames at two for each 4 ms take about 60 ms at worst, restart included.
In general it could not. Three mailboxes that are reloaded every 2 ms on average carry 1,500 frames a second from each holder, and the spare capacity is about 7,000.
The checker follows the promise, which lowers the spare capacity for slow software only with `adapter = "stock"`.

**Fix.** A computer's rinse filled its mailboxes for 35 to 55 ms after each restart. If its software is slow, a scarce page now goes first, for up to 80 ms. Of 59 seeds of the test's input, 2 then lost data, against 10. With [the stream of pages](../../streaming-refill.md), none of 60 does.

**Still open.** Only a spare capacity that depends on `reaction_us` could close the gap. Wait for `to_refill` to be 0 before you replace the next disk.

`slow-software-at-the-limit` had been given a seed with which it accepts nothing. It and `slow-software-beside-rinses` now have four seeds that lost data in 0.6.0, and keep it. Each must accept messages.

**Tests.** `slow-software-short-refill` and `slow-software-at-the-limit`.
