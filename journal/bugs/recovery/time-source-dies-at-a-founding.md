# time-source-dies-at-a-founding

**Found by** `campaign`, seeds 901000391 and 901003422.

**How it showed.** The founder of an era crashed within a millisecond. Nobody joined for 75 ms, or for over 500 at 125 kbit/s.

**Cause.** A reading counts only once a second agrees with it, and the founder had sent one. A computer without a proved sample must wait until every bound from an earlier sample has lapsed.

**Fix.** An era has no sample before its first, so the next source goes on from that one, and its own reading proves it.

**Test.** `time-source-dies-at-a-founding` in `tests/cured_bugs`. Of 40 seeds and instants, 33 failed before and none does now.
