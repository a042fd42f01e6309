# Late removals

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

**What is left** is mostly not the detector's: the verdict is ready, but a new era cannot be founded while disks fail, a
returning voter is slow to catch up, or one lagging member installs the view late.
