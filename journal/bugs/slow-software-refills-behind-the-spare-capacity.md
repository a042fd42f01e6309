# slow-software-refills-behind-the-spare-capacity (open)

**Found by** an outside check (a model that did not write the code).

**How it shows.** A vehicle with `reaction_us = 4000` loses accepted messages inside the stated limits in 85 of a campaign's 3,000 seeds. Four such seeds were shrunk, and each replaces two disks 40 to 140 ms apart. Two of those were traced.

**Cause.** Each step of a refill waits for the software. A round of lists takes 12 ms or more, a snapshot up to 65 ms, and a page's parts go two to a reaction.
In the test, 23 accepted messages need 3 ms of the spare capacity. The next disk goes after 71 ms, and no page has begun.

**Could a protocol keep the data?** In that run it could: a blank disk's notice, one reaction, and 23 frames at two for each 4 ms take about 60 ms at worst, restart included.
In general it could not. Three mailboxes that are reloaded every 2 ms on average carry 1,500 frames a second from each holder, and the spare capacity is about 7,000.
The checker follows the promise, which lowers the spare capacity for slow software only with `adapter = "stock"`.

**What would cure it.** Holders that begin to send on a blank disk's notice, with every mailbox, would narrow the gap. Only a spare capacity that depends on `reaction_us` could close it.
Until then, wait for `to_refill` to be 0 before you replace the next disk.

**Test.** `slow-software-short-refill`.
