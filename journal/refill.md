# The refill on one channel

## The problem

The first refill of this core copied at 0.84 of the pace that Durability counts on. Two cases were given more time in place of a
faster refill. And one campaign run lost 40 accepted messages, which a recount every 500,000 bits hid.

## The roofline

The checker's pace is each entry as the plain 11-bit frame that it first was, in all the time that the channel is idle without a refill.
For eight bytes that is 114 bit times.

| Kestrel-9, bit times for a mean entry | |
| --- | --- |
| as a plain frame | 108.9 |
| its bytes and 7 bits of stream, at 82 bits in a 29-bit frame of 135 | 113 |
| the same at 87 bits | 107 |
| a page's ask, head, position and checksum | 2.2% more |
| gaps in which the sender waits for a lull | 3% more |

So no tuning of gaps or pages could reach the checker's pace. A frame had to carry more.

## What was tried

One disk is emptied at 2 s. At 4 s all the others are, and `kestrel log` shows how much was copied. The figure is that, over the checker's pace
for the 2 s. It includes the rejoin and the page that was under way.

| change | Kestrel-9 | six nodes | kept |
| --- | --- | --- | --- |
| none | 0.84 | 0.97 | |
| objections in place of the recount, whose inventories took 0.4% of the channel | 0.92 | 0.97 | yes |
| and up to 64 identifiers for each computer's parts, from those that the plan leaves over | 1.00 | 1.02 | yes |

The figure moves in steps of one page, which is 0.08 on Kestrel-9. By arithmetic the first change gains 3% alone, and the second 6%.

A shorter code for the stream was worked out on the logs of eleven vehicles, and not built. In place of Kestrel-9's 7 bits, a code by
frequency needs 5.3, "the stream that followed last time" 6.5, and move-to-front 7.3. The best gains 2.4%, and needs a table in the plan.
Pages of half the size lose less when their sender dies, and as much again in asks and heads.

## The missed page

Only the first computer asks, and it struck a range off once it had read the page itself. In `last-copies-wait-for-a-long-refill` it was also the
sender, and it babbled in mid-page. Its repeated parts spoiled the checksum for the other two, but a babbler's frames are not reported to its own
software. So it alone read the page, and 71 last copies waited behind 1,800 entries that had two.

The kind is wider than a babbler: a computer also misses a page if it starts, or is briefly cut off, in the middle of one. But every computer
keeps the same list of needs, and strikes off only what it has read. So one that hears an ask for something else than the head of its list has
missed a page. It calls a census at once, and at most every 100,000 bits. That costs nothing while all are in step, and the range waits for
one page in place of 500 ms.

Without objections, a new disk whose computer restarted in mid-page kept that hole in 7 of 10 runs, and with them in none. That is now the test: the
babbler's run no longer hits since frames moved, and a first test with a babbler passed without the rule too.

## Many that ask at once

An asker that hears no reply asks again. Asks outranked replies, so once a round of asks took longer than that patience, no reply went for good.

| case | before | rule | after |
| --- | --- | --- | --- |
| `nodes-64`, all but the computers cut off for 40 ms | 1,811 asks, and 606 breaches | pressing replies outrank their asks | 45 asks, and none |
| 40 nodes call `fetch_latest` with 10% of the channel spare | no answer until the traffic stops | patience counts from the last ask of any node | 77 ms |

The second rule cures the first case too. The first does not cure the second: the lowest replies wait for a lull, whatever their rank.

## How soon the last disk may go

Every disk is emptied in turn, evenly spaced from 1 s, and is away for 100 ms. These are the earliest times for the last, in seconds, by bisection.

| vehicle | before | now | the checker's limit |
| --- | --- | --- | --- |
| six nodes | 3.85 | 3.65 | 3.65 |
| `cubesat`, all of eight bytes | 3.90 | 3.70 | 3.53 |
| Kestrel-9 | 6.88 | 6.15 | 5.65 |
| `hot-senders` | 9.58 | 8.53 | 8.03 |

Between the last two columns a loss is a breach that no limit excuses. What is left is a cost for each swap, and not for each entry. The checker counts
snapshots and inventories as spare, about 10 ms of the channel a swap, and the page under way is lost when its sender's turn comes.

`disk-refill-48` once took the last disk at 5.3 s, with two buses to copy on. Its 1.1 s of log are 6,560 entries of 108.9 bits, and 15.1% of
the channel is spare. That takes 4.73 s, so until 5.83 s. The case now takes it at 6.25 s.
