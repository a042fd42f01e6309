# Proving the core

**Problem.** The calculation in [what-one-channel-can-prove](what-one-channel-can-prove.md) left out long forms, the dying bus,
joins and the late flag's margin, and had 2-byte vouches. With the costs that the code has, Kestrel-9's control took 24 ms of 10,
85 of 200 generated vehicles were proved, and the overhead was 23.5%.

**Lengths.** With every urgent frame long and worst-case stuffing (160 bits), k = 4 is out of reach. We take every frame long, and the
stuffing of the sum at five standard deviations.

| change | gain |
| --- | --- |
| A computer that has vouched wakes when that is confirmed, and does not sleep for 550 µs | attitude from about 2.1 ms, worked by hand, to 1.7 |
| Spares keep their vouches after three errors | k from 3 to 4 |
| Only a removal's view takes a round, and beats off the ticks do not wait (together) | control 11.5 to 9.8 ms; 136 to 144 vehicles |
| Pleas and anchors below prompt data | control 9.9 to 9.1 ms |
| No slot for a node that is heard anyway, and rarer riders (together) | 1.5 points of load |
| The disks announced by a bit of each vouch | 1.4 points |
| Remote life-signs with few stuff bits, and sporadic riders (together) | 0.6 points |
| A short form for rare streams | 0.1 points |
| A finer claim for sporadic urgent streams; less margin for first messages | no vehicle more; not kept |

**What the search found.** Holding every stream of every run to its own bound found far more than looking at the target alone.

- A node that crashed just after its request to join was removed a beat late.
- One computer could stay a beat ahead for good. Its stale vouch made the beat, and slow messages waited for the next.
- A restarted computer's hellos outranked prompt data.
- A node that restarted every 25 ms starved bulk: see [restart-loops](restart-loops.md).
- A joiner's packed list dropped the remote bit, so its log differed after each snapshot.
- A restart beside a stuck bus destroyed a frame. Fresh gates took the stuck line for a second version of it, and now wait for an idle line.
- With `reaction_us = 100` a spare takes its vouch back two vouches early, so a dead computer costs time. A run took 2,022 µs against
  a bound of 2,006. That is now counted, and the bound is 4.4 ms since it reaches the next tick.

**The long search.** 58 core-hours at f0456e2, on Kestrel-9 and the 144 proved vehicles, under `crashes`. Rehearsals of 5 had found none of these beaten bounds.

| found | cause | state |
| --- | --- | --- |
| Every member excluded for good, 14 times; attitude 1,676 µs against 1,606, twice | Beside a dead bus, two wrong bits in one frame start a roll call. Nodes that restart in it fall out of step, and answer each other's calls for ever. | A call that was in vain is not repeated for a quarter window, which alone ends the collapse. Beside a dead medium a call takes five runs of flags, not three; five everywhere let nodes differ under a square wave. |
| A removal, by 14 µs | The first view passes at time 0 itself, sooner after its time on the grid than any later beat. | Counted: 0.6 ms on Kestrel-9, and one vehicle fewer. |
| Bulk at 250 kbit/s, 591 ms against 368 | Each computer that restarted took the snapshot that need not wait for an idle bus. | It now takes that for spent: 163 ms. |
| Under `all`, attitude 9.65 ms against 8.56 | The logs forked, and a carry was not counted. | Counted as 10,000 bit times. |
| A message of two frames, 5.3 ms against 4.6 | Its frames left in the wrong order just as the run wound down, and the void one was offered again a beat later. Seen once. | open |
| Late rejoins, and one late accept | Buses of 500 kbit/s or less, or Kestrel-9 with a bus that is never idle: see [restart-loops](restart-loops.md). | open |

At 7fbc4d5, 6.5 core-hours beat no bound. They had 144 climbs from the runs with a roll call (1.47 ms at worst) and 848 fresh ones on
Kestrel-9's attitude (1.49 ms). Two rejoins were late: one at 125 kbit/s, and one on Kestrel-9 with the leader restarting every 59 ms. A server's plea now ends the wait for its snapshot, which cures that one.
There the joiner seems to go on waiting for a server that has restarted, and so misses the next one's anchor. That server's hello used to end
the wait, and it now sends none. Letting its plea end the wait should cure that, and is not tried.

A node that starts in the middle of a frame can take its wait for that frame's end for an idle bus, and plead at once. The analysis does not
count those pleas. No search has beaten a bound with them.

**Out of reach.**

| goal | reached | cause, and what we tried |
| --- | --- | --- |
| 150 or 180 of 200 generated vehicles | 143 | Most of the rest have unphased urgent streams, whose rounds overload the bus at their least gaps. Six on slow buses were proved only by assuming rare restarts, and searches beat that. Counting a loss at the longest frame that contends gained one. Three miss by under 35 µs, which a finer claim would buy by halving the time in which a stamp comes round. |
| 3 ms under `all` | no | The gates lose up to 12 frames, and 3 as a node starts: 2.4 ms beside the 1.3 ms of a faultless tick. A search found 3.8 ms, so no true bound is under 3. |
| `reaction_us = 100` | 50 | A search found 2.07 ms, so the deadline is really missed. |
| k = 6 | 4 | Each loss is about 160 µs. Six need 2.33 ms, and short forms would save only 20 µs a frame. |

Vouches take 10.7% and life-signs 7.7%, so 14% overhead needs another rule for membership.
