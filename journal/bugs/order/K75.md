# K75 (a safety rule that one run in 200 tested)

**Found by** a second reader of the changed tests (a model that did not write them).

**How it showed.** With "a stamp is dropped before it wraps" deleted, one run in 200 missed a `late` flag.

**Cause.** A frame must wait for one whole round of its stamp, to within its deadline, while its sender stays a member. The code was right.

**Fix.** `Held.AStampIsDroppedBeforeItWraps`, on the bench of [K67](K67.md), holds the frame for just that long. It takes an urgent and a slow stream, each with its first message and a later one, and catches `a-stamp-is-kept-until-it-wraps` every time.
