# The worst attitude delivery under faults

**Problem.** The first version delivered in 0.73 ms without faults and 1.45 ms on `one-bus-edge.toml`, and I took
it for done. Then mission seed 6 took 2.23 ms, and `kestrel adversary` found 6.1 ms within the bound, or 14.8 ms
if a bus died just before the tick. Single faults were cheap; what cost time was two nodes having different ideas
of what to wait for.

Worst attitude delivery that the adversary found on Kestrel-9, one bus dead, in ms:

| step | k=1 f=0 | k=2 f=0 | k=0 f=2 | k=1 f=1 | k=2 f=2 |
| --- | --- | --- | --- | --- | --- |
| first version | 1.08 | 2.00 | 2.49 | 2.39 | 6.1 |
| 1. drop orphans, resend on evidence | 1.20 | 1.74 | 1.85 | 1.74 | 3.40 |
| 2. recall, short signed votes | 1.04 | 1.52 | 1.58 | 1.68 | 2.54 |
| 3. skip absentees in elections | 1.01 | 1.52 | 1.46 | 1.59 | 2.51 |
| 4. ask only in real doubt, defer slow rounds | 1.01 | 1.31 | 1.49 | 1.39 | 1.86 |

[analysis.md](analysis.md) takes it from there.

1. **A message that the leader missed.** Followers that held it waited, deposed the leader, waited again and then
   offered it: 1.3 ms. If its sender is dead, nobody needs it, so followers now drop a message that an accept has
   passed over. A live sender repeats it when it sees that accept.
2. **An accept crossing with promises.** A leader that had rejected one frame of a tick waited for it, while
   followers that had accepted it were already counting. Both timers ran out together, and the round was voted,
   abandoned and proposed again. My first fix made the leader wait longer, so that the promises came first; that
   only moved the collision. The leader now *recalls* the frame after an error late enough to have split the
   receivers, which also tells followers that it is alive. The first recall beat the sender's own retry to the bus
   by one bit, so it waits eight.
3. **A second dead computer.** It cost a spare's delay, then a dead echo group, then a dead candidate. Whoever
   fails to promise in an election is now presumed dead: followers sign their votes at once and skip its ballot.
4. **Helpfulness.** To catch a hidden echo quickly, every node asked for the commit after any error. That added
   70 to 140 µs for each error and kept the timers from running out: 2.5 ms. A node now asks only if the errors
   that it saw could have hidden enough votes. A periodic round just before a tick cost 260 µs, or 500 with a dead
   group, so the leader predicts the next release and waits for it.

Wrong guesses worth recording:

- That followers can infer what the leader knows from the errors they saw. A node that accepts a frame which the
  leader rejects sees no error at all. Followers now always allow for the leader's longest wait.
- That a silent bus is evidence. It is equally a bus that has just died; the timer trusts only a bus that has
  carried as much as the other.
- That priority order shows a missing frame to be absent. It does on one bus, but a sender with one link appears
  on the other only.
- That a node which was cut off could be recognised by its symptoms. Three heuristics (a missed accept, a long
  silence, a late delivery) each missed cases. One timer replaced them: a member that knows the others have
  committed, and cannot catch up by the next urgent deadline, leaves.
