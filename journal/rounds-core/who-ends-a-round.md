# Who may end a round

**Problem.** Three cuts of 6.5 ms, moving from one of three computers to the next, restarted the group although no computer
had lost its vote. Campaigns also found, about once in 40,000 runs, an accepted message that nobody had delivered.

We drew runs of 2 to 12 such cuts and pauses, with a majority joined throughout, and read the histories alone. At 003adcf, 600 runs
on `nodes-3` had 10 restarts, 6 holes inside an era, and 4 accepted messages that nobody delivered. All had one cause. A member that is
behind may leave, since "another has delivered what it gives up". But computers that had left, or had a gap, still counted votes and said
commit. So the order ran on with nobody delivering, and each commit persuaded the next member to leave.

## Options, on `nodes-3`

| option | runs | restarts | holes | |
| --- | --- | --- | --- | --- |
| 003adcf | 600 | 10 | 6 | |
| Leave only on a commit whose tag shows that its proposer had delivered everything | 600 | 2 | 5 | A proposer that has just joined has "delivered everything" too. |
| Only a computer that delivers a round may end it, or anybody if it is empty | 600 | 15 | 0 | An empty round's commit made the last member leave. |
| Not even an empty one | 1,500 | 38 | 2 | The last member, back from a pause, left on its own old commit. |
| And a commit that a node has followed is no reason to leave | 1,500 | 5 | 2 | A computer ended the round that removed it, or admitted an earlier request of its own. |
| Neither of those delivers | 1,500 | 3 | 0 | Two hung for 500 ms on a bound value that removed the last member. |
| **And no batch removes everybody; a decision that nobody ends for 50 ms ends the era** | 1,000 | 1 | 0 | |

A computer that cannot end the round says its vote instead, which costs one frame only while every computer that would have said commit is behind.

**Listeners** count no votes, but deliver. With computers alone allowed to end a round, `six-nodes` restarted in 11 runs of 1,000,
where its listeners were still members. So a computer also ends a round if a listener that stays in the view has spoken since the proposal.
Waiting first, for 2 or 9 round times or 4 ms, made no difference that 1,000 runs could show, and so there is no timer.

**A listener that shows life may be behind.** Under repeated stalls and cuts, one such left on the first commit of the readmitted computers,
and nobody ever delivered their removal. That commit said only that its own round was delivered. So for 500 ms after a view has been left to
the listeners, the computers that saw it propose in the wide form, on whose commit no member gives up (`listeners_alone_have_a_view`). Asking the
listener to prove that it is level was not built: it can be cut off the moment after, and one that is behind would cost a restart.
If every such listener crashes or is removed before it has caught up, the position is still lost.

**Not built:** readmitting a node in one round, without a removal. It would let computers that have all left go on by themselves. But a
sender finds which of its messages were voided from its removal in the log, and there would be none.

**The restarts that are left** follow faults that have put a majority of the computers out of the view and then kept the last member away
for 50 ms, or had it removed. No node could deliver the next position then, and a new era is the only hole that is allowed.

## Stopping in the dark

A member that was stopped during a jam could be one position short without knowing it. It now reports `excluded` at a stop if it has
followed no commit for 12 ms, which is several times the longest pause between commits within the bound.

## A commit that nobody acknowledges

With three computers and no listeners, both followers say commit. When one bus was about a frame behind, the leader had that commit from
the other, and joined in. No node was left to acknowledge it, so all three rested the bus for up to 5 ms. On four tight vehicles that happened
86 to 336 times in a run, and twice it slowed a refill enough to lose accepted messages. The leader's copy now waits like a slow frame,
and none of those runs has an unacknowledged commit. Dropping the copy does as well there, but a newcomer that shares a bus only with the
leader would hear no commits.
