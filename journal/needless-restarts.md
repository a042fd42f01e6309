# When a restart of the group is an excuse

**Problem.** Three cuts of 6.5 ms, one after another, restarted a group of three computers. Positions jumped, 72 messages
ended `unknown` and 8 accepted ones were never delivered, and both checkers passed the run. Each computer had reported
`excluded` within the 20 ms after its own cut, which is allowed, and the checkers took three non-members for a lost quorum.

| The quorum is lost when no majority of computers... | Why not, or why |
| --- | --- |
| are members, or outside by a breach | The old rule. A group can bring that about by itself, one grace at a time. |
| are correct | Two computers of three that restart in turn have lost their votes, though never both down. |
| are correct, and not crashed or removed by a view | After both buses were dead for 100 ms everybody has resigned, and no view could remove them. Failing disks would then not pause the rejoin clock, as promised. |
| **the same, but `excluded` counts once the quorum has gone anyway** | Taken. It fails the run above on all three counts. |

A bus that is jammed joins nobody, so a long outage may end an era. A burst of 50 frames may not, since it may remove nobody.
The promises name outages apart from lost quorums, so this is the lenient reading of one word.

`kestrel check` decides this as the run goes. The outside checker has the whole history, and iterates: each absence that it
finds needless can make a later one needless too.

**Measured**, on campaign seeds 1 to 1,000 of one protocol, before and after the checker took the promises' new words:

| | before | after |
| --- | --- | --- |
| failed runs | 26 | 37 |
| `accept-without-disks`; of those, now `accept-time` | 4 | 3 |
| `rejoin-without-disks`; of those, now `rejoin-time` | 2 | 1 |
| a hole, with needless `unknown` | 0 | 1 |
| a leaver that reports `excluded` early, or rejoins | 1 | 15 |

Most of those leavers had been removed for a fault while they waited for their outcomes. The promise has no exception for that.

**Wrong guess.** That a leaver outside the view is owed a rejoin in 200 ms, which an old test required. It must not rejoin at all.

## Known failures

A test was a known failure as a whole, so 200 campaign seeds and all checks of the commands could not fail. A line now names
one check on one input. That at once showed a second breach in `forgetful-voter`, a late rejoin, which its removal had hidden.
Seeds move whenever the protocol does, so the list is printed by a command and reviewed as a diff.

## A restart that excused itself

One run in 64,000 had a needless `unknown` without a hole, which cannot be. The hole was judged up to and including the instant of the new
era's first view. If that view left out a living voter, the group seemed to have lost its quorum at that very instant. Both checks now ask one
function, which stops just before. The outside checker always had.
