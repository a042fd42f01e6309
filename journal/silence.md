# What a node may conclude from silence

**Problem.** In the prototype a log that had been stuck for 11 ms was given up, vote and all. Two dead buses restarted the group in 24 of 36 runs, and
stalled computers in 15 of 15. But Membership wants a stuck member out within 20 ms once there is a quorum, so it cannot simply wait.

**Rule.** A timeout expires only if a majority of the computers has been heard within the last 2 ms, whatever they said. Until then a
computer goes on vouching.

## Options

| option | verdict |
| --- | --- |
| A computer reports `excluded` on a timeout, and keeps its log and vote. | After a blackout every computer would be out, and what they then confirm is delivered by nobody: a hole. So a computer stays a member. |
| No node ever times out in silence. | A node that was cut off, and came back under a jam, learnt of it over 20 ms later, when it counted as correct. So any other node that hears nobody leaves at once. A computer can still be caught so. |
| A computer that stood too early takes its vote back. | Another may already have carried a fork on the strength of that stand. |

## What went wrong

- **"Heard lately" was first a window of 7 ms.** A blackout that began just after an unconfirmed round let the timeout expire inside it, and four of five
  computers came out of the dark without logs. Shortening the stall from 10.7 to 8.5 ms made that common.
- **A computer with a log and no vote says nothing.** Four of those and one that said hello waited for each other for ever. Only those that have something to lose now wait.
- **A controller that a stuck bus drove bus-off needs 128 frames to return,** which on a chattering bus is 12 ms. After a jam the others now wait that long, but only for a computer that is still silent.
  The first test for a jam took one faulty sender's errors for it, and so never timed out.
- **Probing.** A cut-off computer tried again after up to 32 ms, which alone broke the removal time after a blackout. At 1.25 ms it was error-passive within 20, and a burst then took it bus-off. It is now one to two beats, by seat.
- **A cut in the middle of a carry restarted the group,** in 4 of 100 runs of three brief cuts, since no vote could be given up under a carry that was not yet confirmed. It can: a second carry needs a majority that followed the first.
- **The removal time runs during a carry, and beats do not.** Up to two are now made up at once. More would call a member sooner than its guardian lets it repeat a life-sign.

- **A carry kept bytes that only its carrier had misread.** With one of three computers dead, the two logs were equally long and the lower seat won. Refusing every tie
  would restart the group after ordinary cuts. So the carrier finds the first frame of the fork and asks its sender, which is the only node that knows. The answer first
  ranked with joins and was held by the guardian as a repeat, and members gave up while the probes crowded out the calls. Each of those turned the wrong bytes into a restart.

## Founding

The founding frame has no room for its backers' nonces. Sealing it with all of them fails for a backer that missed one. So each follower
sends its own, and the caller echoes it while the disks sync, which costs no time. The caller echoes nothing once it has offered the founding.

An old disk can hide an era, so a call waits until 50 ms after a majority started, unless every computer is there. Past that limit an era can still be founded twice. A random stride between era numbers would
have used them up after 13,000 restarts, and weakened the skip over blank disks. A random first position inside the era costs nothing.

## What is left

A node fails, and 13 ms later another computer restarts, so that those with a vote are a minority while those that run are not. The 20 ms go on running, and nobody can know in
the 7 that are left that the era is over. Leaving by the wall clock instead would put every member out at every carry.
