# last-segment-number-overwrites-the-first: the segment number wrapped

**Found by** a follow-up of leads in the core (a model that did not write the code), at 59ef98c9.

**How it showed.** After a stray `4294967295.klog`, the log went on over segment 0.

**Cause.** The next number was taken in 32 bits.

**Fix.** A file numbered 2³¹ or more with no intact block is passed over. A log that really has filled the last segment is full.

**Cost.** None.

**Test.** `SegmentNumbers.*`.
