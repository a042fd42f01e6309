# overload-frames-feed-on-each-other

**Found by** the model that worked on the refill.

**How it showed.** With `reaction_us = 200`, both buses dead for 1 ms in 3, and disks replaced, the gates themselves destroyed most frames. The refill starved, and 302 accepted messages were lost inside the limits.

**Cause.** Gates leave out their overload frames while errors are frequent. A restarted node has counted none, and still sends them. The others then take each of its twelve for an error, and so stay swamped.
It counted the twelve as one, and never joined them. Controllers that restarted for those errors began the next twelve.

**Fix.** It counts each overload frame that is answered by a flag. Once that swamps it, it fills its bucket, so that it does not start again before the others.

**Wrong guess.** We first counted from the first overload frame. But the cover of a restart can break into the first three, and errors within the bound then swamped the gates.
So with three or fewer, which is up to 68 bit times of reaction, nodes can still disagree. That costs under 90 bits an error.

**Cost.** None found.

**Test.** `JoinedMedia.ANodeThatStartsAmongFrequentErrorsSoonStopsItsOverloadFramesToo`: 40 frames with an error each took up to 408 attempts, and now take at most 120.
