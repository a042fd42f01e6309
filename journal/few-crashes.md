# Proving every class of Kestrel-9

## The problem

The model `crashes` stops counting a node once it is out of the view. So 45 of Kestrel-9's nodes may be rejoining at once, the worst-case load is 107.5%, and bulk has no bound.
`analyze` gave a second, *calm* figure for members that fail at most f times in 500,000 bit times. That assumed a rate, so it was no proof.

## The model

In `few-crashes` a node counts against f until it is a member again. That needs no assumed rate: on a busy bus snapshots are 145 ms apart, so only f nodes can fail in each gap.

| k = 2, f = 2 | worst-case load | bulk, against 200 ms |
| --- | --- | --- |
| `crashes` | 107.5% | no bound |
| `few-crashes`, where a starved round of the disks' lists goes ahead after 1,000,000 bit times | 100.4% | no bound |
| the same, after 2,000,000 | 100.4% | no bound |
| **the same, after 4,000,000** | **98.8%** | **159 ms** |

A round of lists takes up to 15.6 ms. In 4 s the spare time is proved to hold one, so it never goes ahead and is not counted. Counting f nodes outside the view in place of 45 did not help by itself, since those join only once.

Of 200 generated vehicles it proves 135, against 131 under `crashes`.

## What attacked it

Nine climbs of 120 steps reached 40 ms for bulk and 18 ms for telemetry, and 300 runs of `campaign --proof` passed. Neither is a hard test of the slow classes.
Nor did 500 searches of 50 generated vehicles beat a bound; they reached up to 0.68 of bulk's and 0.95 of the removal's.
A script did better. It crashed two computers as soon as the last two had rejoined, seven times over, which takes a rerun for each step. Two of its 45 runs beat the bounds, with telemetry at 91 ms,
because a first version of the new refill made data yield although no disk had failed. With that mended, 150 such runs reach 18 ms for telemetry and 39 ms for bulk.

The first 45 also sent up to 47 frames, in seven rejoins of two computers, for entries that an accept waited for. The analysis counts only the request, and says so.

## Offsets

`analyze --fix` first tries the urgent streams in one to eight groups, a beat apart or evenly spread. It then moves one stream at a time, or puts a chain in step, and keeps whatever is no further from a proof.
At the end it puts back each offset that the proof does not need. It proves 9 more of the 200 under `few-crashes`, and 10 more under `crashes`. The slowest search took 8 s, and the mean 0.2 s of processor time.

A first version placed the streams one by one, which mixed periods on a beat, and could not find Kestrel-9's own offsets. It now also places them in batches of one period.

It edits the user's text, since printing the vehicle afresh would drop its comments.
