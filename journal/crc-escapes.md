# Two flips that pass the CRC

**Problem.** The cases `crc-escape-*` delivered and logged data that nobody had submitted. A hash in the accept cannot
help when the leader itself hashes the wrong copy, and all eight bytes are the application's.

| option | cost | verdict |
| --- | --- | --- |
| Compare the copies on the two buses | none on the bus | No use with one bus out, as in both cases |
| Try every pair at the sender | about 0.3 ms a frame on the host | Kept as the tests' reference (`wire::escapes`) |
| Search syndromes, a bit at a time | 0.9 µs; 11,090 Cortex-M4 instructions | Too slow for a sensor |
| Search syndromes, 24 bits at a time | 0.34 µs; 2,860 instructions | Chosen. 2,500 at `-O2`; the aim of 1,500 was missed. |

Times are for 8 random bytes with a 29-bit identifier.

**The syndromes.** Give content bit k the weight w(k) = x^-k modulo the generator, and let S(a) be the summed weight of
the 1 bits before a. A receiver accepts if the whole sum is zero. A wire bit is a stuff bit if the five before it are
equal, so flipping bit f does one of three things:

- It reveals a stuff bit of level v before content bit a. The syndrome is (1+x)S(a) + v·w(a-1) + w(f-1).
- It hides content bit b, of level v. The syndrome is (1+x)S(b) + v·w(b-1) + w(f).
- It changes one content bit, or two that are four apart.

One of each of the first two passes the CRC exactly if their syndromes are equal, in either order.

**Pairs that need no search.**

- Two flips that shift nothing change at most four content bits, and the CRC's distance is six.
- Flips within five bits of each other that shift nothing in sum make a burst shorter than the CRC.
- A receiver that ends late acknowledges in the sender's end of frame, and the frame is destroyed.
- One that ends early needs seven recessive bits after its acknowledgement. Stuffing allows five, so one flip is spent
  there, and the other must pass the CRC alone. Those are searched, as is a lost start of frame.

**Evidence.** Of 3.3 million random and run-heavy frames, 4,307 had an escape, 70 of them only by a lost start of frame
and 18 only by an early end. `can::fragile` missed none.

**Wrong guesses.**

- I expected escapes to keep the identifier. A 29-bit header is long enough to hold both flips, so an ask or a snapshot
  frame could become a message. Those identifiers now give two bits to a salt, at a cost of about 75 base identifiers.
- I then argued that a shift through the length code must change the frame's size. The test found 8 read as 12, which
  means the same size, and a longer search found 7 read as 7 with the identifier's last bit changed.
- The first version called half of all frames fragile: the syndrome of a lost start of frame was on both lists.

## An error-passive sender

Its error flag is recessive, so a receiver may end early or late. `two-flips-wrong-data` did that.

| option | verdict |
| --- | --- |
| The stricter test on every frame | 7% of short frames would go long, about 1% more load. Not built. |
| Send no data while error-passive | A node on its only bus would be silent for milliseconds. Not built. |
| The stricter test from an error count of 96 | Chosen. A run without faults is unchanged. |

A flip upsets the stuffing until the receiver's run of equal bits is the sender's again. It is then *in step*, with d more
content bits and a residue r, in the sender's weights. A second flip that alone gives (δ, E) makes that r·x^δ + E, and a frame of
length L passes if this is S(L-d-δ). So each first flip looks up three values for each length that its header may have. Closer
pairs are played out. Against every pair through the decoder, 12,000 frames had no miss; 3.8% have an escape, and 7% are refused.

## A minority that is misled

A follower used to drop its copy for the leader's, so three flips at the leader alone were enough (`three-flips-wrong-data`).

| option | verdict |
| --- | --- |
| Let the two buses or a repeat outvote a copy | Unsafe: the leader's repeats are the same frames as the sender's. |
| Keep the copy, and leave it to an election | Safe, and enough if all others live. With f dead, the leader's vote binds every ballot. |
| Then ask each sender in the batch | 250 µs a message. Attitude took 27 ms on Kestrel-9. |
| After two elections, compare the batch and ask one sender | Attitude took 10 ms with one computer misled, and 19 ms with two. |
| Compare at the first failed check, ahead of the votes | Chosen. Every deadline in `misread_test` is met. |

With f dead, nobody can know that they did not vote for the wrong bytes.

| option | verdict |
| --- | --- |
| Take back a vote for bytes that their sender disowns | Built, and removed: the dead may have delivered them, so it can split a round. |
| Let the leader vote last | A frame more in every round, and no help if a follower is misled too. Not built. |
| Computers outside the view cast no vote in ballot 0 | Chosen. Promises then show that nothing was chosen, and the explorer covers it. |

That leaves the 20 ms in which the dead are still in the view. There the group founds a new era, since no survivor can tell
this run from one in which the dead delivered.

A comparison was 64 bits shared among the batch's cells, which missed half the differences in a long batch. It is now the sum
of the cells' hashes and the sum weighted by place, whose quotient is the cell.

**Wrong guess.** I let listeners go on dropping a batch that fails its check before it is decided. When the leader was wrong,
all forty dropped true payloads, took that for a cut of their own, and left the view.

## Identifiers that are fragile whatever follows

With a 10-bit stamp, two of the 131,072 prefixes up to a frame's lap bit are. The layout slid each class past them, one identifier
at a time: 9 s for 2,000 streams, and then a refusal. Both end at the lap bit, so the salt now flips that too, and there is no search (0.05 s).

## A control frame that becomes a message

**Problem.** The accept 135#1D3FB7FAB052FFBA reads as 26A#: one flip removes its start of frame, and the other fakes an early end.

| option | verdict |
| --- | --- |
| Receivers disbelieve a frame that is itself fragile | Unsound. An escape is symmetric only if both frames start and end together. |
| Lay identifiers out of each other's reach | From a passive sender, any two flips of a header may count. Kept for life-signs and `open`, which never vary. |
| A 29-bit second form for every control frame | Twenty bits more in a round, and a new form for guardians and decoders. Not built. |
| Withhold the frame | Chosen. The protocol must survive its loss anyway. |

On each of the twelve example vehicles, an active sender withholds none of the 1,048,576 short commits, nor of two million random
accepts. A passive one withholds 2 to 20 accepts in 16,000.

**Wrong guess.** I took frames without a payload for safe. A codeword times x is a codeword, so a passive node's life-sign reads as an
empty frame with twice its identifier if its start of frame and its CRC delimiter are flipped.

## The cost of the stricter test

| option | longest Cortex-M4 step, in instructions |
| --- | --- |
| Play flips out bit by bit, and test every queued frame on becoming frail | 1,200,000 to 1,400,000 |
| Find a flip's edits in a word, and test a frame only as it is loaded | 495,000 |
| Try only the lengths of one format, and leave a dead bus out of a message's choice of form | 238,000. Chosen. |
| Send only the long form, untested | It has more escapes than the short one. |
| Hold data until error-active | Only sending lowers the counter. |

The aim was a few tens of thousands. What is left is some 550 close pairs, and 11 to 22 lengths for each flip that upsets the header.
Against the decoder, the search missed none of 1,543 frames with an escape.

## A message of a dead sender

Followers believed the leader for 50 ms after any error. Now the error must come after the message's stamp. That alone changed nothing:
the leader's repeat of an urgent message looks like its sender's, so the next owner proposed it. With two buses that needed no error at
all. An owner now leaves out what it lacked without reason when the accept came. A repeat that comes before any accept still passes.
Only asking the sender of every message that came on one bus would stop it, which I did not build. [Hearsay](rounds-core/hearsay.md) has since replaced these rules.
