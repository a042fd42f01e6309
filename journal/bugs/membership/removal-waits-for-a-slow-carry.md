# removal-waits-for-a-slow-carry

**Found by** a campaign of random faults.

**How it showed.** A failed node stayed in the view for over 20 ms when the log needed a carry first.

**Causes and fixes.**

- The heirs' snapshot let a slower frame pass after each part. It now goes back to back, as does a snapshot while a disk fails and accepts wait for the joiner's.
- The release let out the backlog of urgent data, which held up the made-up beats for 3 ms. After a long standstill it now follows them.
- With quicker carries, the last made-up beat could call for a plain life-sign that the guardian still held. Life-signs are now salted for one more cycle.
- A guardian passes a testimony every 625 bit times, so a list of 40 frames outlasted its question. Each new question began the list again, and its end never came. A list now goes on where it stopped.

**Test.** `test_no_seed_or_instant_brings_the_bug_back`, with `removal-while-computers-stall`.
