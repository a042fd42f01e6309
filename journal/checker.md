# The checker

**Problem.** Seven promises, most with exemptions that speak of a stretch of time ("a correct member", "unless its
sender was paused in between", "within 500 ms of the return to the bound"), checked live and in flat memory.

**Choices.**

| Question | Taken | Not taken |
| --- | --- | --- |
| Exemptions | One timeline of who was correct and a member, and whether the run was within the bound. Each check asks what held throughout its own stretch. | Marking open messages whenever a fault arrives repeats the rules in every check. |
| When to judge a message | Once its deadline and its time to accept have passed, at sweeps on fixed times. Live and recorded checks then agree. | Judging at delivery cannot see a node that never delivers. |
| Comparing with the disks | Two sums for each block of 4,096 positions. Their ratio locates a single changed entry. | Keeping every accepted message grows by over 100 kB a second. A second pass needs a record, which campaigns do not write. |
| Repeated payloads | Wait for the outcomes, and guess only if none will come ([excuses](checker-excuses.md)). | The oldest fitting message, at once: it may be refused later. |

An hour of the mission is checked in 15 MB, against 8 MB for ten seconds.

**Testing the checker.** Every check has a doctored history that it must catch. In addition, 2,000 random edits
of single lines of a real history were run under the sanitizers. None crashed it and 1,527 were flagged. Most of the
rest changed a fault line, an `excluded` line or a timestamp. Among them were two real blind spots: an `accept` at
a node other than the sender, and one dated before its submit. Both are now caught.

**What the checker had wrong**, found by reading alarms from campaigns and reports against the promises' text.
Each has a regression test.

| Mistake | Effect | Fix |
| --- | --- | --- |
| Every position is delivered by somebody, soon. | When the quorum is lost, a round can be agreed after every running node has reported `excluded`. A stalled node may deliver it much later, or nobody. That raised false `hole` and `accepted-undelivered` alarms. | Holes stay open to a late delivery. An accept is owed only to nodes that were members since the submit. |
| A restarted computer that the view still names is in the view. | With f = 1, a restart and a second failure milliseconds apart counted as within the bound, though only one computer of three remembered its votes. | It is outside the view until its new life joins. |
| The rate check may run through a surge. | A 500 ms stream's first release after the surge came early, so storm stayed beyond the bound for up to 0.48 s too long. That was too lenient. | A surge ends when its fault line says. |
| Under `native`, a node is owed everything since it started. | With all-zero payloads, frames lost during a pause shifted every later match: 329 false disagreements in 3 s. | A node is owed only what was submitted while it stayed a member. |
