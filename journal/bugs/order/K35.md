# K35: a forged frame can be delivered (a stated limit)

**Found by** its author, and listed as a limit of 0.4.0. Judged by a model that did not write the code.

**How K35 shows.** A node that forges frames, or repeats one that is older than its last 32, can get wrong bytes delivered.

**Why it stays.** The promises state both limits. A stream's count comes round after 40 frames ([repeated-frames](../../repeated-frames.md)), and a frame with eight bytes of
data has no room for a signature. A breach past the limit is still reported, with exit status 1.
