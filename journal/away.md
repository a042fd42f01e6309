# A node that has been away

**Problem.** The longest attitude times, 8 to 27 ms, were all at a node that had been paused, cut off or removed a moment before. Its grace
ends with its first urgent delivery on time. A later round then names slow messages that it missed, and everything after them waits.
On Kestrel-9 about one cut in 400 broke a promise that way, or by the returning node's repairs making another's control message late.

## Small holes that were made large

An earlier prototype found five, and we built them again:

| rule | before | after |
| --- | --- | --- |
| A snapshot drops payloads older than 12 ms, which would hide that a cell's present one is lacking. | 10.7 and 14.2 ms | 0.6 and 1.2 ms |
| A round that mismatches, or lacks over four payloads, first doubts its lists. | 10.1 ms | 1.1 ms |
| A list inside the window is news, even if it equals its cell's last. | 13 and 15 ms | 0.8 ms |
| A snapshot of the next round is its commit, if its digest fits. | a removal in 27 ms | 16 ms |
| In a standstill a voter always asks. | 3 of 3 fail | none |

The figures are the prototype's. It also tried the options below, in failures of 360 runs of five outside scripts, with 116 at 003adcf:

| option | failed |
| --- | --- |
| Only the small rules | 111 |
| Resend whole rounds, below prompt data; with a snapshot after 12 ms; above prompt data | 190; 177; 234 |
| Unlimited asks for every member | 191 |
| Leave as soon as repair looks hopeless | 66, but unsafe: all members left |
| Leave without evidence of a fault | 117, with 63 wrong exclusions |
| Leave on evidence, and never fill a gap in a grace | 78 |

A round costs as much bus as its log entries, so resending it comes no sooner.

## What we chose

**A member that has been away leaves as soon as a decided round names more than two payloads that it lacks.** That is safe now that
[only a node that delivers a round ends it](who-ends-a-round.md). The evidence is a stall, frames that nobody acknowledged, a deaf spell, or a
round of which it heard nothing. After a silent cut there is none of those, and the round itself tells it: within the bound every frame reaches a
correct node or is an error there, so payloads that are missing without errors fell into a silence. No count of frames had to be added to the rounds.

That last inference is wrong in three cases, each found by a failing run, and is not drawn then: after a burst, when the computers are
bringing payloads across a cut, and when the round names messages older than a grace.

**It listens for 12 ms before it asks to join.** That rule was there, but a node that had been removed while away was ready within a millisecond.
Messages older than a newcomer's listening wait for their sender's repeat.

**A computer that has missed only a commit** used to start an election by itself, whose frames confused the next round. It now asks once slow frames
flow during its own hold-back.

| Kestrel-9, one cut or pause at a time, runs that break a promise | both buses | one bus |
| --- | --- | --- |
| small rules only | 2 of 800 cuts | 2 of 800 |
| with these | 0 of 2,000 cuts, 0 of 2,000 pauses | see docs/figures.md |

## What failed

- **Naming only what a bus has carried in the last 12 ms,** for every message. It makes both admission and the evidence sound by construction, and cured every
  wrong exclusion in 1,000 runs of moving cuts but one. But a sender's repeats have its class's priority, so under thrift or a backlog streams starved:
  132 of 4,000 campaign runs failed, against 64. It now applies only after an admission.
- **Leaving on any gap in a grace,** as the prototype did. A cut of half a millisecond then cost the membership for one missed message, and three scripts failed. A gap that
  opens before the grace has ended can still be filled in time.
- **Not counting errors while the other bus is quiet,** so that a bus's death would not pass for a burst. A cut bus is quiet too: one burst beside a cut
  excluded 37 correct members. Errors are now forgotten only if their bus has been given up.

**Wrong guess.** That the tail under the whole bound was all of this kind. With it gone, the adversary still finds 4 to 9 ms, in elections with a bare majority,
where a needed voter is behind or the old leader comes back.
