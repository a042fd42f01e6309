# Restart loops

**Problem.** The model `crashes` lets nodes restart at any rate, and the analysis assumed f restarts in 500 ms. On Kestrel-9 one
sensor that restarted every 25 ms, beside two omissions a window, held bulk up for 214 ms and broke Timeliness 2,172 times in 10 s.
Twelve sensors did so with their pleas alone, and two computers held telemetry up for 2.9 s with their hellos. The snapshots'
bucket allowed 15% of the bus, and every start pleaded and greeted at once.

**Rule.** A hello, plea or snapshot follows an idle bus, or else a fixed time since the last. A backlog then meets a known number of
them, whatever the nodes do, and a bus with room serves joiners as fast as it has room. The same loops now leave bulk at 34 ms.

| option | result |
| --- | --- |
| Rank joiners below all data | Not built: under noise the bus is never free, and Recovery is owed always. |
| The rule, with a gap of 145 ms | Bulk has no bound, with all 45 other nodes joining at once. |
| 40 turns for heavy streams, so that fewer slow frames slip in | Bulk 186 ms (with the gap raised from 131 ms). Kept. |
| Joins rank with snapshots | Telemetry need not count 45 of them. Kept. |
| Two page parts in a row count as idle | A refill hid every idle moment, and searches broke Recovery. Kept. |
| More errors than the bound allows lift the gap | Three of seven new late rejoins in 4,000 runs were under heavy noise. Kept. |
| A failed server lifts the gap, each time or once | Bulk 216 ms, or 213 with the smaller snapshot below. Not kept, and after a full gap the retry is too late anyway. |
| No short form for rare streams, for a smaller snapshot | 9 frames of 46 fewer, for 0.1 points of overhead. Not kept. |
| Slow buses: a gap of 100 ms, and assume rare restarts | 150 vehicles proved, but searches beat the bounds of nine by up to 43%. |
| Slow buses: wait for an idle bus | 146 proved; 42 late rejoins in 8,000 runs. |
| Slow buses: likewise, but one snapshot need not wait | 143 proved; 28 late rejoins. Kept. |

**Cost.** Of the same 8,000 random runs 111 fail where 106 did, and 28 rejoin late where 21 did, mostly on slow or saturated buses.
Of 2,500 relentless ones 98 fail where 94 did.

**What cannot be had.** A removal takes a round of 0.27 ms, and a join 0.1 ms more. The promises let 45 nodes die one a beat and all be
back in 200 ms, which with their snapshot is 25 ms, or 12% of the bus. Kestrel-9 has 9% to spare at its worst, and its 26 lightest
nodes each free under 0.6% by dying. Counting that, control takes 11.4 ms, telemetry 68, and bulk has no bound. So those classes assume
f failures of members in 500 ms. Attitude and the removal do not, nor does any class of `six-nodes`. Five quiet beats would make the
round needless, at about 1.5 points of overhead. The adversary kills a node at every beat and holds the bounds to that too.

Recovery and Timeliness can also conflict. If all slow streams are released together, the bus is not idle for over 200 ms. A joiner
whose server is then killed waits a second gap, and is late. At 125 kbit/s one snapshot alone is 15% of the 200 ms.

**Wrong guess.** We took the analysis's rate for a formality, since searches stayed at 40% of the bulk bound. They had no move that repeats a restart.
