# babbler-forks-its-own-log (open)

**Found by** the adversary, with one bus out. A model traced it.

**How it shows.** A computer's frame fails, and it begins to babble while the retry is on the wire. Two more computers then fail. An attitude message of Kestrel-9 takes 26 ms, within the bound. Another climb, in which the babbler also vetoes, takes 63 ms, where the analysis gives 38.7 for `all`.

**Cause.** A babbler is not told of the frames that it sends, so its log lacks that one. It counts as correct once the babble is over, but only two computers have the majority's log, so the group needs a carry.

**Why it is open.** No guardian can stop a frame that is already on the wire. The computer could guess from the gap that its frame has passed, but a second failure can leave the same gap.
It can know only from the next vouch, and its state machine has moved on by then. The cure to try is to hold back the events that follow a stall with a failed frame outstanding, until a vouch shows which of the two logs is right. That was not built.

**Test.** `babbler-forks-its-own-log` in `tests/open_bugs` is an expected failure.
