# Why FD campaigns fail more often

**Problem.** FD campaigns are to fail no more often than classic ones. From seed 1200100000, 166 of 8,000 FD runs failed (2.1%), against 97 of 10,000 classic ones (1.0%).

We ran each of the 58 failures among the first 3,000 again without its faults, beside the planner's estimate of its [strain](strained-plans.md).

| cause | runs |
| --- | --- |
| It fails without any fault. All but two of these have data at twice the bit rate. | 33 |
| It misses a deadline with its faults, at a strain over 93%. | 8 |
| A late accept, rejoin or removal, an exclusion, or one attitude deadline. Classic runs have the same kinds, often at the same seeds. | 17 |

So the whole difference is overload.

## The arithmetic

A vehicle's load counts plain frames, and each of our data frames has four bytes of check. At twice the bit rate, where frames hold 16 bytes:

| message | plain, bit times | with its checks | so 65% of load needs |
| --- | --- | --- | --- |
| 8 bytes | 80 | 96 | 78% |
| 256 bytes | 16 frames of 114 | 21 such frames, and one of 80 | 88% |

The vouches of five computers take 9.5% more if urgent messages fall on the beats, and about 16% if they do not. Life-signs and the clock take 1 to 3%, or up to 18% with 60 nodes and no musters.
A classic plan spends no bytes on checks at that load, so its data takes 65 to 70%. With 28 bits of check in each frame and 56 bits of hash in each vouch, many of these vehicles do not fit.

## What was tried

Each row is those 166 runs again.

| change | still fail | verdict |
| --- | --- | --- |
| Beats of up to 5,000 bit times above 95% of strain, and 11-bit identifiers for rare streams above 92% | 141 | The same cures 8 of the 97 classic runs. The two were not measured apart. |
| Both only above 97% | 146 | Kept, since it changes fewer plans that work. Five other runs now fail, which makes 151 of 8,000. |
| The first row, and *chained seals*: one byte of check in each frame of a long message, and three more in its last that cover all of it | 93 | Left out, since each data frame is to have 28 bits of its own. It is `experiments/headroom/chained-seals.patch`. |

Chained seals take the data of long messages from about 86% of the bus to 77%. They do nothing for short ones, so even they would leave about 1.2% of the runs failing.
In two of the five new failures, an attitude message came on time but was flagged `late`. Both plans have beats of 4,450 bit times, and urgent messages that wait to share a round. We did not trace them further.

These were not built:

- **Larger frames for slow streams.** `max_frame_bytes` is the user's limit, and its default is fixed.
- **Two bytes of a message in a 29-bit identifier.** That frame takes 9.6 bit times for each byte, against 9.5.
- **A first message without a time stamp.** Each stream's first frame has a 29-bit identifier, which adds a fifth to a burst of short messages at time 0. About a dozen FD runs, and several classic ones, miss a deadline there by under a tenth.
- **Musters that do not fit in a beat.** They would free up to a tenth of the bus on the largest vehicles, and cost the urgent class its proof.

## The last two proofs

Of the 200 generated vehicles, 133 are proved under `crashes`, and 135 are wanted. The nearest four miss by 11 µs of attitude (seed 190), 85 µs of control (161), 0.27 ms of a removal (160) and 3.9 ms of bulk (29).
The first has a known slack: its bound counts both the long form's bits and the short form's stale claim, and no message has both. We found none in the others.
