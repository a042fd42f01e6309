# K13

**Found by** a review of the core's design (a model that did not write the code).

**What it is.** A wrong log can be confirmed if its hash equals a true vouch's. It has never been seen.

**No fix is certain.** A hash that is shorter than the log must collide. The chance is 2^-32 for each vouch that meets a wrong log, and with three
computers one collision is a majority. A node meets a few such vouches for each frame that it misses.

| vouch | hash | Kestrel-9's load | `analyze --proof` |
| --- | --- | --- | --- |
| 5 bytes, as it has | 32 bits | 84.7% | proved |
| 6 | 40 | 85.7% | bulk 200.4 of 200 ms |
| 7 | 48 | 86.7% | control 11.7 of 10 ms |

**Partly fixed.** A plan with [consent](../../consent.md) has vouches of seven bytes if it keeps every proof with them: `test_a_vouch_has_more_hash_where_there_is_room`. One more byte costs Kestrel-9 its proof, and the terms and prints of a carry would still have 31 or 32 bits.

**Test.** `Chain.StillConfirmsAnotherLogWhoseHashCollides`, an expected failure, finds a collision by trying logs until two have the same vouch.
