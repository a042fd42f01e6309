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
- A node that restarted every 25 ms starved bulk. A fixed budget of one snapshot in 60 ms doubled the late rejoins. The budget now
  follows the spare bus, and anchors stay a retry apart, or the second joiner gets no readings of the clock.
- A joiner's packed list dropped the remote bit, so its log differed after each snapshot.
- A restart beside a stuck bus destroys a frame. We guessed that fresh gates take the line for flags, but ignoring those changed
  nothing. It is open.

**Restarts need a rate.** At its worst Kestrel-9 leaves 8% of the bus, and a snapshot with its rinses takes 10 ms. That is one in
130 ms, and a server that dies doubles a joiner's wait, past its 200 ms.

**Out of reach.** Most generated vehicles that are not proved have unphased urgent streams, whose rounds overload the bus at their
least gaps. Vouches take 10.7% and life-signs 7.7%, so 14% overhead needs another rule for membership.
