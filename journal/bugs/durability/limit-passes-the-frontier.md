# limit-passes-the-frontier

**Found by** a tester (a model) at 03a5c694.

**How it showed.** With a retention of 0.1 s, a setting was accepted while one disk had it, and was lost with that disk.

**Cause.** That disk raised its limit past entries that were not yet accepted. A returning computer took the limit over, and announced all below it.

**Fix.** A limit never passes the frontier: a disk stops at the highest entry that it knows to be safe, in this life or by its manifest. A first patch had no cap until a life had heard of a frontier, which left each start open. The simulator now asserts this, and that what a disk announces is safe or synced.

**Cost.** Disks grow while nothing is accepted. After a power cycle, the last second is trimmed only once a round of lists has shown it safe.

**Tests.** `test_no_limit_passes_what_has_yet_to_be_accepted` and `Cover.TheLimitPassesNothingAboveTheFrontier`.
