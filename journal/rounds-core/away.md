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

## Leaving at once

One cut in 900 still made a control message late, always a cut of the leader. It knew of its lapse, yet spent up to 12 ms making up: asks and
their answers, stale messages that each took a round or idled the bus for 1.2 ms, old accepts and polls. Then it left anyway. Only 40% of the bus is spare
above control, so each millisecond of that delays control by 2.5. **A member in its grace now leaves at the first commit that it cannot follow.** A cut that hides
one round now costs a rejoin, where it used to cost one late delivery.

| 1,500 cuts of 0.1 to 10 ms, half of them the leader's, half with one bus | fail | control over 9 ms | worst |
| --- | --- | --- | --- |
| before | 5 | 14 | 10.7 ms |
| a successor no longer announces a time origin that all have (6 time frames, from 10) | 2 | 10 | 10.5 ms |
| leaving at once | 1 | 2 | 10.4 ms |
| **both** | 0 | 0 | 8.6 ms |
| and it withdraws its urgent messages while it is cut off | 0 | 0 | the same, so not kept |
| and a leader that is behind does not poll | 0 | 0 | the same, so not kept |

What remains at 8.6 ms is a control message that the leader missed in a silent cut: its sender repeats it after 5 ms.

| further kind | rule | evidence |
| --- | --- | --- |
| Under unending faults all computers left within a millisecond, and a view went undelivered. | Once errors have outlasted a window, a repair first gets 8 ms. | `stalled-leaders`: holes in 2 of 3,000 runs without it, 2 of 12,000 with it, and none of 15,000 before leaving at once. In both that remain every member was behind for 50 ms. |
| Its own two failed attempts passed for noise, so it stayed and was 9 ms late. | They excuse no missing payload. | `short_cut_on_the_only_bus` |
| A cut link's missing acknowledgements, and two on the other bus, passed for a cut. | A bus that is given up tells nothing. | Two campaign seeds. Asking for k+1 failures on each bus made 2 of the 1,500 fail. |
| A follower that was back called for a whole tick, and attitude took 1.97 ms. | It does not call if it is out of touch, nor for over k messages after a vote or a failed attempt. | `restart-without-need`: 4 of 20 seeds failed, and then 3 of 100. A cut with none of those signs still costs up to 1.9 ms. |
| A long message that had waited since before a newcomer listened was named, and the newcomer was 5.9 ms late. | Its last part must have come since, as any short message must. | `test_promises_hold_with_long_messages[leaves]` |
| A stale commit with a coming round's number stopped that round's hold-back. | Only a commit that fits the accept does. | `old_commit_of_a_coming_round` |
| After an outage one computer's bus-off passed for a jam, and put off the new era. | Nobody waits for hidden members once the whole view has said hello without showing life. | `slow-bus-timers` failed on 47 of 100 seeds, and now on none of 60. Without a whole exclusion time first, 2% of moving cuts restarted the group. Calling only k+3 errors a jam cured all 47, but cost a needless restart and a member in 30,000 campaign runs. |

**Refusing no stale urgent message for a whole grace** kept them on the bus after an outage, and `removal-across-outage-48` failed on 8 of 40 seeds, against 3.

**A rest after each snapshot,** as long as the snapshot, was meant as a budget for joining. On `streams-1000` with one bus it changed nothing: control took 40 to 48 ms
of its 50 on 18 seeds either way. Two restarts bring 11 ms of snapshots and 6 ms of awaited entries, and both outrank that class.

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
