# Packed snapshots

Every rejoin and every carry waits for a snapshot, and two thirds of Kestrel-9's are the streams' counts and stamps. With 2,000 streams at 125 kbit/s no rejoin could be in time.

| option | result |
| --- | --- |
| Leave out the streams that have sent nothing. | Not built. It helps only in a run's first seconds, since a stream that sends once a minute has a count too. |
| Leave all streams out, and learn each count from its next frame. | Not built. The count decides whether a frame is void, so the joiner's log could differ. |
| Code every field of every snapshot against a guess. | Built, and [not kept](../experiments/membership/README.md). |
| Code only the counts, and only if the snapshot could take over 64 frames. | Kept. |

The guess is that a count equals one of the last two among the streams with the same rate. A wrong guess costs two bits and never a wrong value.
If the packed form is the longer, the plain one is sent. So the planner's sizes and all proofs stand as they were, and gain nothing.

| | plain | every field | long snapshots' counts |
| --- | --- | --- | --- |
| frames in Kestrel-9's snapshot | 47 to 49 | 26 to 34 | 47 to 49 |
| rejoin with 2,000 streams at 125 kbit/s | 277 to 291 ms | 105 ms | 149 to 163 ms |

Streams with unrelated rates still cost six bits each.

## Why not every field

It cured no late accept in whole runs. Of 2,000 runs of Kestrel-9 from seed 920000000, 16 failed with it and the other cures, and 17 with 0.7.0.
It has about 150 lines more, and a sensor's flash was 76,511 bytes against 76,063.

It also moved every frame after a rejoin, on every vehicle. Five tests that pin one run then failed, and two known losses passed. One of the five lost 48 messages, and we did not show that to be chance.
It did help one input: `slow-start-of-a-short-refill` lost data on 60 of 200 seeds, where plain snapshots lose on about 100. Nearly all of those are past a stated limit.

**A wrong guess.** Two stored inputs lost data more often with the first set of cures, and the shorter snapshots got the blame. A switch for each change showed that [a carry during a refill](bugs/recovery/refill-keeps-computers-from-standing.md) was the cause.
