# refill-part-is-fragile (open)

**Found by** `CrcEscape.NoFrameOfAnyKindCanBeMisreadToDoHarm`, once a fix had moved its frames.

**How it shows.** Two flips turn the refill part `0FF958E8#4A14BD7F83EED73B` into `07BEAC7C#…`, which passes the CRC and has a stream's identifier. The test's run with those flips shows no further harm.

**Cause.** Only data and vouches are searched with `can::fragile`. A part's bits are whatever its page and mask give.

**Not yet tried.** A second encoding for a part that is fragile, such as the inverted extension that parts already have.

**Test.** The same one. It expects that one failure, and still fails on any other.
