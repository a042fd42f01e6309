# What the checker may excuse

**Problem.** A run lost 19,748 of 44,820 accepted messages and ended in "All promises held". Of 27 runs known to go
wrong, several exited 0. Each excuse had been added to quiet one alarm, and none was in the promises.

**Decision.** The checker follows the promises' text sentence by sentence. With that, all 27 runs, as the 0.1.0
protocol and babbler make them, fail by the check that their description names. 318 of 3,000 campaign seeds failed.
The shipped scenarios still pass, with 99.9% of the mission's messages held to their deadline.

| Question | Taken | Not taken |
| --- | --- | --- |
| More than f disks lost | Always a breach. A model of the fastest refill only adds a note. | Waiving what came before: it hid the loss above. |
| When that note is due | More than f disks are harmed before any is back, or the model loses an entry's last copy. It notes both `disks-lost` runs and neither `disk-refill` run. | Counting every disk that is not yet full again. By a rough sum it would blame the user for `disk-refill-48`, which a protocol can survive. |
| Outages and lost quorums | One clock that pauses, for removals and rejoins. | Asking who was a member for the last 20 ms. After an outage nobody was, so nothing was checked. |
| The grace and that clock | Only a member's own fault delays its view. | A grace for all after a lost quorum, which starts the clock again. |
| A node that reaches a majority only through relays | Cut off. | Neither correct nor failed, which promised nothing either way. |
| A babbler without a guardian | It jams its buses, so both make an outage. | No allowance: no protocol can send a frame then. |
| Failing disks | They put off the `accept` and allow `unknown`, if most fail. | Counting them against f, which switched off deadlines that do not need a disk. |
| Equal payloads | The position waits for the outcomes, with its deliveries kept aside. | The oldest fitting message, at once. If that one is refused later, an innocent run breaks two promises. |

**Against the outside checker.** Both name the same promises on the 27 runs. On 107 campaign failures they differed on
8. One was a false alarm here: a node cut off just after the others had delivered was blamed for its `late` flag. Four
were deadlines missed soon after a return to the bound, which now count against Timeliness as well as Recovery. In the
other three the outside checker alone saw an exclusion during boot, one while a sender was probably still error-passive,
and a hole after all members had excluded themselves. I read the promises as allowing those.

**Wrong guesses.**

- I took `max_latency_us` to be low because it left out paused receivers, and counted every delivery. The mission's
  attitude figure went from under 1.6 ms to 60 ms, the length of a pause. The runs that had raised the complaint all
  had babbling senders, which the promises do not excuse. Those now count, and the other figure has its own field.
- Waiting for outcomes made an old shortcut fail. An `accept` for a message not yet matched was compared 400 ms later,
  when its position could already be forgotten. A campaign seed with stuffed payloads showed the false alarm.
- The `stale-position` of campaign seed 2382248 was the checker's. A node paused just after a power cycle delivered
  its joining view 2.2 s later, and only its earlier life's place had been kept. Its admitting view is now kept too.
- Giving up the search through a junk-filled segment seemed safe, since the other disks cover it. But new blocks
  went behind the junk, where the next start would not find them. Such a segment is now sealed.

## Two checkers, one text

The checkers still differed on 25 of 511 runs. We judged some 1,500 runs of one build with both, and then judged 400 again
against deadlines cut to 30% and half the removal time. That gave 200,000 untimely messages, whose number had to match.
The second comparison found what the first could not, since an excuse shows only where there is a breach under it.

| excuse in `kestrel check` | why it went |
| --- | --- |
| A grace for all after the group restarted | The group could earn it by excluding its own computers. |
| An accepted message might reach nobody if all members left | Now only if none of them was correct. |
| The last 200 ms counted as "now" for `unknown`, and a non-member's disk as unwritable | The text says "while". |
| A refusal in the grace, if a removal followed | The sender was still a correct member. |
| A grace that began after the deadline | The message was late already. |
| A burst left its sender error-passive, and so the run beyond the bound | Failures past k now count only for their window. |
| So did frames that nobody acknowledged across a cut | The cut counts only while it lasts. |
| Overlapping bursts added up | They destroy the same frames, so the rest was taken from later omissions and made false outages. |
| A `link_down` cut the bus | Only `split` cuts it. |
| A whole class in a surge | Only a stream that is seen to be early. |
| The rate's bucket stayed full after an excess | Declared jitter then overflowed it, long after. |
| 50 µs of slack for releases | The first release waits for the first view, up to a frame, so the second looked early. |

The outside checker missed a failed node that came back in a view, and refusals after the deadline. It raised false
alarms for a crash during the boot, and for a message that nobody delivered when no member was correct.

Tried and taken back: a resting burst jamming its bus for a whole window. It let backing off buy time, and 2,000 seeds gave
the same verdicts without it. The outside checker also does not follow `kestrel check` in excusing a slow `accept` while
most disks fail, or a paused member's `unknown`, since the promises name neither.

Not taken: letting `unknown` follow a disk's repair by one sync, and leaving an unwritable disk out of the quorum. No
protocol can do better in either case, but the promises do not say so.

What else differs: how long a resting burst jams, "one attempt in ten", which the outside checker can only estimate, and equal payloads that never get
an outcome, which each checker may match in another true way.

## Faults that the promises do not name

**Problem.** `kestrel check` excused a late `accept` while most disks failed, and the outside checker did not. Both
reported a late rejoin when a restart needed a failing disk. The promises list no disk fault but lost and old disks.

| A disk that cannot be written is... | Why not, or why |
| --- | --- |
| one of the f computers that are not correct | *Correct* is defined in full, and no disk is in it. It would also switch off every deadline, though none needs a disk. |
| a lost disk | Nothing on it is lost. It would put a real loss of data "past a stated limit". |
| no part of a quorum | The text names one computer that is no part of a quorum, and that is another. |
| **just that** | The text speaks of it once: `unknown` is allowed "while most disks cannot be reached or written". |

So it excuses `unknown` and nothing else, and two promises can then ask the impossible:

- **Accept.** With 2f+1 computers and f+1 disks failing or away, the run can be within the bound. The message must be
  delivered, and accepted within 50 ms, on at most f disks. A power cycle with those f lost then breaks Durability.
- **Rejoin.** With f = 1, a is down, b has restarted and c cannot write. {b, c} is a quorum and must restart the group,
  which only b can record. If b then dies and c restarts, {a, c} is a quorum that knows nothing of it, and uses the same
  positions. Only one computer was missing each time, and no disk was lost. See [eras](rounds-core/eras.md#failing-disks).

Both stayed breaches, under names of their own, until the promises were reworded to wait for f+1 disks. The names had been
given after any instant of shortage, and so hid real faults: see [needless restarts](needless-restarts.md).

| Other readings | Taken |
| --- | --- |
| `unknown` at a paused member | No longer excused. The disks are there. |
| `unknown` in an outage | Only if the sender reaches too few disks over the bus that is not jammed. |
| A late `accept` in the grace | No longer excused. The grace lifts deadlines, and the 50 ms are not one. |
| `unknown` for what a cut-off node submitted just after the group restarted | Allowed, and was a false alarm (seed 335000). It was not "merely excluded", and cannot know which came first. |
| `leave` | A shutdown on the user's order, which no rule for faults can describe. Its refusals at once and its own `excluded` pass. Its rejoin is no longer excused, nor, in the outside checker, a later refusal or a removal that it had not asked for. Counting it as a crash from the order would have excused more. |
| A gap in the log before an accepted message (seed 502038) | Still a breach, now in both checkers. The log has "a line for each position", and the only hole allowed is a jump past all that was used. |
| An accepted message that nobody delivers (seed 504439) | Still a breach. Every member of that view was correct when it excluded itself. |

Dropping the rejoin's excuse showed a bug that it had hidden. Three computers that left together all excluded themselves,
found no majority left, rejoined and did so again, for 300 ms, and the run held every promise. An exclusion now passes only if
the node then stays out, and computers leave in turns by the clock, which needs no frame.

**Figures that were too low.** `max_removal_us` lost 1 ms to a restart with the wrong plan, which made the node healthy for
no time at all and so started the clock again. `max_latency_us` was low where equal payloads had no `accept`: the rule
that passes over a message from before a rejoin looked only at the sender's *latest* join. After a further rejoin it took an
old message from a cut-off sender, which counts in no figure.

## Differences at the edges

**Problem.** Earlier runs had been flagged by `kestrel check` alone, and not traced. Those seeds no longer differ in any promise,
in 1,080 runs. So 900 further runs were also judged against shorter deadlines, where every excuse is tried.

| difference | cause | outcome |
| --- | --- | --- |
| A worst time within the bound was too low | A release was 2 µs early, at the very edge of its rate. One checker had nanoseconds and the other microseconds. | Both use the history's microseconds. Our first guess, that the outside checker allowed too much drift, made three other runs differ and was taken back. |
| 16 late messages that only `kestrel check` saw | The same edge, missed by a floating-point error in the outside checker. | It rounds to nanoseconds. |
| A deadline missed by 57 ms that only `kestrel check` saw | When no submit of an equal payload explained a missing flag, it took one that had died with its sender. | It prefers one from after the rejoin. |
| Two late messages that only the outside checker saw | With equal payloads and no outcomes yet, `kestrel check` cannot tell that a delivery was new, and lets a grace run its full 20 ms. | Since mended: see [K19](bugs/checking/K19.md). |
| Three likewise | Submitted at the very microsecond at which a grace ends. | Likewise. |
