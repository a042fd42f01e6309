# short-log-is-scrubbed-too-seldom

**Found by** an outside check (a model that did not write the code).

**How it showed.** With f = 1 and one of three computers dead, a byte flipped on the second disk. The third was replaced 375 ms later, and five accepted messages were lost.
In another run the damaged disk's computer died 118 ms after the flip, and four were lost.

**Cause.** A damaged disk counts as lost only until the spare capacity could have copied the whole log. The scrub came every 128 syncs, which is over a second, however short the log was.

**Fix.** A log that is still in its first segment is scrubbed after one sync for each 4 KiB. A long log already had 8 KiB a sync, which is faster than the bus can copy.

The scrub is paced by syncs, and a computer without a group made none. That lost five messages in a third run. After 200 ms without a group it now syncs at its usual pace, with nothing to write.

**Tests.** `unscrubbed-flip-then-swap`, `unscrubbed-flip-then-crash`, `unscrubbed-flip-without-a-group` and `Scrub.ChecksAShortLogAfterEverySync`.
