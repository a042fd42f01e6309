# The release at time 0

**Problem.** A stream with `offset_ms = 0` skipped its first release. It seemed to be one comparison, and was three faults.

1. A node's clock passes 0 a little before or after its first view comes. The release was dropped as that of a non-member, or as missed in a pause.
   It is now owed until the view. Making it from the view's own callback failed with a pulse line, which has no time yet: 16 of 40 were flagged late.
2. Any correction of the clock could leap over a release in the same way. One within the clock's bound is now made.
3. With that mended, half of the test's messages were not judged, since the second release came too soon after the first. Every clock was 221 µs ahead
   on 20 nodes, and more on Kestrel-9. The first view's beat is held for joiners, so the next was made up at once, and life-signs outrank a beat.

For the third, taking time 0 from the frame that confirms the view would be exact. But that frame is not in the log, so two nodes could differ and both
claim a bound. Owing no beats from before the first view lets plain vouches confirm it, as the clock assumes. Of 3,000 fresh seeds, 110 failed against 109.
