# accept-beyond-a-hole-at-an-eras-edge

**Found by** two models that read `log/inquiry.cpp`. They are leads 1 and 4 on size and age. Neither was reached on the whole system.

**How it showed.** On the bench, a sender was told `accept` for a message that lay beyond a hole of its own era, where it should be told `unknown`.

**Cause.** No disk records where an era began, so the sender took whatever no disk held at the start of a block of 2^30 positions for the gap between two eras.
That also fits a hole at an era's start, if messages of an earlier era were still open. And it forgets a hole before the place where an era outgrew its block.

**Fix.** The sender remembers where each era began that it has followed, for as long as a message of it is open. A hole ends all messages up to the next of those.

**Cost.** 64 bytes. Messages of a ninth unsettled era in a row end `unknown`.

**Test.** `EraLimits.AcceptsNothingBeyondAHoleThatItBeginsWith` and `EraLimits.AcceptsNothingBeyondAHoleBeforeItOutgrewItsPositions`, both seen failing first.
