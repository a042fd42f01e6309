# The slowest attitude message within the bound

The aim was 1.6 ms under `crashes`, 2 ms with one bus out, and 4 ms under the whole bound. Each row is `kestrel adversary vehicles/kestrel-9.toml --climbs 64 --steps 1500`,
just after the musters and [the guardian's new rule](bugs/time/babbler-repeats-an-overdue-frame.md) were added.

| faults | climbs over 2 ms | over 4 ms | the slowest, ms |
| --- | --- | --- | --- |
| `--faults crashes` | 0 | 0 | 1.53 |
| `--one-bus-out` | 0 | 0 | 1.95 |
| the whole bound | 39 | 6 | 6.04 |

**The whole bound misses its aim.** With one bus out, most climbs end just under 1.95 ms because readers wait for a sender's veto until the deadline is near.

## Causes

We read the frames of 14 slow climbs, from these searches and three smaller ones.

| cause | slowest, ms | state |
| --- | --- | --- |
| A babbler sends a frame that failed long ago. | 3.4 | Fixed in the guardian. |
| A computer is cut off in a frame's last bits, and keeps it while the others drop it. With one more away and a third cut off, the group needs a carry. | 14.6 | That computer is *misled*, so the run was beyond the bound. The wire had not recorded it, and now does. Nothing became quicker. |
| The other cable has errors in most frames, and the gates lose 8 to 20 frames before it stops harming them. | 4.8 | Open: `attitude-beside-a-noisy-bus` in the corpus. [Twin receivers](twin-receivers.md) are no safe cure. |
| A computer that was briefly cut off vouches for another log. The objections and vetoes then hold up a message that is already late, and the next tick prolongs the wait. | adds up to 1.3 | Open. The wait could end once a frame of lower rank has won an arbitration that any veto would have entered. See below. |
| A receiver pauses or babbles after the deadline has passed, and its own absence counts towards the time. | adds up to 2.7 | Left so. The checker counts it on purpose, so that a later fault hides nothing. |

Without the deliveries of that last row, the six slowest climbs come to 2.2, 2.2, 2.3, 3.6, 4.0 and 4.8 ms.
A pause can last about 15 ms before its node is removed. So no search can be relied on to stay under 4 ms until no deadline is missed at all.

## Searched again

Letting every member object to another log took 27 of 64 climbs with one bus out past 2 ms (`--seed 3`). All nodes sent the same objection, so nobody acknowledged it, and each took itself for cut off.
No test had noticed. With that fixed, the same 64 climbs reach 1.95 ms.

On a build in between, one climb took 5.7 ms beside a dead bus, by a cause that nothing has fixed. A computer stood after a pause of 0.4 ms, while a second had another log and a third was paused, so the group needed a carry.
The present build's frames differ, and that input passes. So 2 ms beside a dead bus is what these searches find, and no guarantee.

## Why the gates lose twenty frames

At fa32dec2 the 64 climbs of the whole bound reach 6.30 ms. We traced every node's blames in eight slow climbs, expecting that the noisy cable escaped blame.
That guess was wrong: most nodes shut it after k + 1 blames, as designed. The time goes elsewhere.

| cause | cost |
| --- | --- |
| A node that has restarted, or was cut off, has missed the blames. It destroys frames until it has counted its own. | up to k + 1 frames for each such node |
| Two wrong bits on the shut cable, beside an error or at a frame's end, cause a roll call. | about 200 bit times, two or three times a window |
| Beats, the next tick and its confirmation each start the wait for vetoes again. | 1.1 to 1.4 ms after the majority |
| A receiver pauses or babbles once the deadline has passed. | up to 2.7 ms |

## Two cures that are not in the product

Both are in [experiments](../experiments/worst-attitude/README.md).

- **Telling.** When a shut cable is named in an error frame, the nodes that have shut it drive the last hidden bit on the other cable alone. Whoever hears that shuts it too.
  A node that missed the blames then costs one frame. The Verilog matched the model.
- **A shorter wait.** Once a frame that every veto outranks has won the bus, urgent data and vouches no longer prolong the wait.

| whole bound, 1,500 steps, on fa32dec2 | climbs | over 2 ms | over 4 ms | the slowest, ms |
| --- | --- | --- | --- | --- |
| neither, seed 1 | 64 | 40 | 9 | 6.30, 5.95, 5.02 |
| both, seed 1 | 26 | 7 | 2 | 11.44, 4.25, 3.91 |
| both and two small rules (`LAB=11`), seed 2 | 26 | 6 | 0 | 3.31, 3.16, 2.87 |

No search had one cure alone. `attitude-beside-a-noisy-bus` takes 4.80 ms with the shorter wait, as without it, and 1.47 ms with both. With both, `attitude-behind-lost-frames` keeps its deadline too.
Of 2,000 campaign seeds from 771000000, 22 fail with both and 23 without.

They were left out of this release because three things are open.

- With them a sensor takes 64,332 bytes of flash, against a limit of 64,000.
- Four inputs of the corpus come out worse, and we have not traced why: `slow-restart`, `stand-past-its-own-admission`, `inquiries-starve-the-refill` and `questions-starve-the-refill`. A fifth, `two-verdicts`, no longer reaches its path.
- The shorter wait passes the unit tests of the veto, but has no test of its own. It has not met a large search of aimed misreadings, or any on stock adapters.

Three more rules were tried.

| rule | result |
| --- | --- |
| Heed the telling even if a name came over one cable only. | One frame fewer beside a dead cable in 3 of 72 searches of the gates. |
| After an error for which nobody named a cable, let the unsure nodes name one. | No change in 22 runs of Kestrel-9 with repeated flips. In the two that we traced, a flip in the error frame puts one node out of step, so that names get lost or are never sent. The worst takes 23 ms. |
| Hide one wrong bit on one cable after both have carried a whole, acknowledged frame. | It shortened 14 of 24 stored climbs further, but no fresh search was run. The simulator's short cuts then differ on CAN FD, and a `last_bit` fault on one bus would no longer test a dropped frame. |

## A short babble forks a log

The 11.44 ms above owes nothing to the cures: [that input](../experiments/worst-attitude/short-babble.toml) takes as long without them. One computer is away, and a second is behind after a cut of 0.1 ms.
A third babbles its own frames for 0.4 ms, and comes out with another log, probably because a babbler is not told of the frames that it has sent. It is correct again and not *behind*, so the run is within the bound, but only a carry can go on.
A crash during the carry prolongs it. The 5.7 ms beside a dead bus had the same shape, so that mechanism remains, although its input now takes 1.08 ms.

## The figures at cdf428d9

The same 64 climbs reach 1.53 ms under `crashes`, 3.80 ms with one bus out, and 6.30 ms under the whole bound. So the second aim is missed too, by one climb. The next slowest takes 1.95 ms.
