# Late removals

[Polls by a majority](polls-by-a-majority.md) has since replaced many of these rules.

**Problem.** In 31 of 2,000 campaign seeds a failed node stayed in a view for longer than promised. We read the frames of
each, and gave every cause that recurred a rule.

| cause | rule now |
| --- | --- |
| A poll waited for the end of the hold-back, which each next round renewed. | The hold-back delays a poll by `overdue` at most. |
| Nobody polled while the group had no quorum, so the first batch after it lacked the removal. | A voter polls during a stall, unless so many members are overdue that it may have been deaf itself. |
| Where all living nodes were computers, they sent the same poll at once and none acknowledged it. | After a failed poll, followers stand back in turn. |
| A relay of a dead node's message, 10 ms late, made others vouch for it. | A late relay takes the long form, and an old long frame is no sign of life. |
| A member that had sent nothing yet looked as if it were beyond a bridge, so only the dead leader would have polled it. | An admission counts as heard on both buses. |
| A voter had to ask for each message of the backlog in the batch that held the removal. | While rounds are slow, such a batch names no slow message. |
| A verdict lapsed just before a batch was composed. | It stands while the polls that renew it are under way. |
| At 125 kbit/s, `overdue` took a quarter of the 20 ms. | It is a tenth of the removal limit at most. |

**Numbers.** The first three rules took 31 seeds to 26. Other changes to the core then raised that to 35, and the rest of
the rules took it to 25.

**Wrong guess.** At first no old long frame counted as a sign of life. With one bus lost and a backlog, the extra
life-signs made the 1,000-stream vehicle late. There is nothing to relay from a bus that is down, so the rule now rests then.

## The bound, by hand

At 1 Mbit/s with k = 2, from the failure:

| step | ms |
| --- | --- |
| A stalled node's last frame leaves its mailbox | 0.34 |
| The life-sign period | 15.58 |
| Until the leader finds it overdue | 0.60 |
| A round holds the life-sign and the poll back | 0.60 |
| The leader has failed too, and the next seat polls | 0.44 |
| k+2 polls, each behind a slower frame | 0.78 |
| **The verdict** | **18.34** |

That leaves 1.66 ms for the round. It holds if nothing that outranks a poll is waiting; `analyze` adds what may be. A
repeat of the node's last slow message can pass for first hand and add up to a round period, which the bound leaves out.

## The second pass

20,000 seeds had 290 late removals. These causes recurred.

| cause | rule now |
| --- | --- |
| The group had to restart, and members waited for the disks to found the next era. | They leave as soon as the computers [resign](eras.md). |
| A node died between its request and its admission, which counted as a sign of life. | A newcomer is timed from its request. |
| A computer's repeat of a dead node's urgent message counted from its arrival. | A long frame counts from its stamp. |
| A computer that had just restarted vouched without a clock. | It does not. |
| A dead leader's removal met a second fault. | A deposed leader is overdue after three fifths of the period. |
| A round took so long that those who counted its majority no longer said commit. A voter that was needed stayed behind for 5 ms. | A decision that nobody has announced is always announced. |
| A voter that was needed asked for a whole backlog, message by message. | While one asks for more than k payloads, a batch names k+4 slow messages. |
| A babbler repeated its life-sign. | Data and remote frames alternate. After an error, which may have hidden one, either form counts. |

We first put a count in a remote frame's length code. That saved a stuff bit, and took Kestrel-9's life-signs from 8.72% of
a bus to 8.46%, but sigrok's decoder loses its place in such frames. Each quiet node must
send one frame of 47 bits in every period, so little can be saved. Fixed phases would cost more: a message could then
stand in for a life-sign only if it came at the node's phase.

| tried and dropped | late removals | |
| --- | --- | --- |
| Half the period while no bus is within the bound | 23 against 25, of 3,000 seeds | It removed a correct node, and doubled the late rejoins with flickering links. |
| A period of 11 ms on vehicles of up to 16 nodes | 37 of 4,874 seeds, against 37 of 5,000 | We had expected the margin to be the lever. It is not: most of the rest are stalls. |
| Waiting out one bus's burst after a burst on both | 26 against 17 of 3,000, with two other changes | A node going bus-off makes such a burst. |

**Numbers.** Late removals fell from 1.45% of seeds to 0.8% (41 of 5,000 fresh ones), with other changes to the core.

**What is left:** noise that takes a fifth or a half of all frames, a node going bus-off while it is polled, a returning
member that is slow to install the view, and a node that reaches only a minority of the computers, which vouch for it.
