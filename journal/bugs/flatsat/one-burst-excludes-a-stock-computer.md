# One burst excludes a stock computer (open)

**Found by** a model tester of the cures of votes and rests. 0.8.0 has it too.

**How it showed.** About 1 burst of 50 frames in 60 did it, with `reaction_us = 20`. 30 bursts of 25 frames did not.

**Cause.** The burst drives one computer bus-off just before it ends. The others go on with their beats, since no knock has come yet, and it misses those.

**To try.** After a long burst, wait for a bus-off's recovery before the next beat.

**Test.** `one-burst-excludes-a-stock-computer`.
