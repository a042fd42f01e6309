# The slowest attitude message within the bound

The aim was 1.6 ms under `crashes`, 2 ms with one bus out, and 4 ms under the whole bound. Each row is `kestrel adversary vehicles/kestrel-9.toml --climbs 64 --steps 1500`,
just after the musters and [the guardian's new rule](bugs/babbler-repeats-an-overdue-frame.md) were added.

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
| A computer that was briefly cut off vouches for another log. The objections and vetoes then hold up a message that is already late, and the next tick prolongs the wait. | adds up to 1.3 | Open. The wait could end once a frame of lower rank has won an arbitration that any veto would have entered. Not built. |
| A receiver pauses or babbles after the deadline has passed, and its own absence counts towards the time. | adds up to 2.7 | Left so. The checker counts it on purpose, so that a later fault hides nothing. |

Without the deliveries of that last row, the six slowest climbs come to 2.2, 2.2, 2.3, 3.6, 4.0 and 4.8 ms.
A pause can last about 15 ms before its node is removed. So no search can be relied on to stay under 4 ms until no deadline is missed at all.

## Searched again

Letting every member object to another log took 27 of 64 climbs with one bus out past 2 ms (`--seed 3`). All nodes sent the same objection, so nobody acknowledged it, and each took itself for cut off.
No test had noticed. With that fixed, the same 64 climbs reach 1.95 ms.

On a build in between, one climb took 5.7 ms beside a dead bus, by a cause that nothing has fixed. A computer stood after a pause of 0.4 ms, while a second had another log and a third was paused, so the group needed a carry.
The present build's frames differ, and that input passes. So 2 ms beside a dead bus is what these searches find, and no guarantee.
