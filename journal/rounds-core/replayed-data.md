# Replayed data frames

**Problem.** An old data frame whose cell and stamp fit again was ordered as a new message. Two scripts show it:
`replayed_short_frame_is_denied` delivered a message twice, and `first_replayed_a_wrap_later` one that nobody had submitted.

## No receiver can tell

All 64 data bits are the application's. A short frame has at most a few dozen identifiers for its stream, and an urgent one a
stamp that wraps in 3 s. So an old frame that fits is, bit for bit, what a sound sender puts out when its application submits
those bytes again. A receiver that refuses it must remember every frame, and the sender would then run out of frames.

| option | why not |
| --- | --- |
| Life-signs that prove freshness, so that a replayer is removed | The first replay comes before the removal. Four more bytes in each life-sign of 48 nodes would take up to a tenth of the bus. |
| Order a message only once its sender has confirmed it | A frame more in every round, or up to a life-sign period of delay, against deadlines of 2 and 10 ms. |
| A filter of all past frames, and the long form for those that it matches | It fills up, and long stamps wrap too. |
| **The sender denies what it did not send** | No frame and no delay until there is a replay. |

The first three were not built. What is left is a node that picks out a frame which is valid and fresh by every test, while
the stream's sender is that node, is down, or misses the frame on both buses. The protocol's page lists that as forgery.

## Wrong guess

We thought that a denial had only to outrank the accept. But the leader can compose its batch while the denial is on the wire,
and a ballot has one value. One replay in twelve got through so. Now followers refuse such a batch in ballot 0, and its owner sits out.
