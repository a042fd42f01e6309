# Removals past the bound

**Problem.** A removal was late in 91 of 12,000 campaign seeds, and 20 of 288 outside runs broke Membership. For each we
printed when the node was first polled, condemned and out of a view, and who still had the old view. In half of the campaign's
the view came in time and a member was behind. The other causes that recurred:

| cause | rule now | script |
| --- | --- | --- |
| A computer that was going bus-off put both buses past the bound. That passed for noise that might hide a voter, so a needed restart waited 100 ms. | Errors are noise only where the node's own frames fail too. | `restart_beside_a_bus_off` |
| A list named members that replied before a round named the list. | Such a list is dropped. | `listed_member_replies` |
| Three or more removals went with lists of messages, which a returning voter asked for one by one. | They go first, and alone. | `many_removals_go_first` |
| A computer heard a member on a bus where its own frames failed, and counted itself towards that bus's majority. | It does not. | `computer_hears_but_is_not_heard` |
| A computer that had just started relayed the request of a node that reached no majority. | For one life-sign period it believes no request that only one bus has carried. | `newcomer_relays_no_request` |
| A verdict that had passed over a babbled bus stood when that bus came back. | A verdict is worked out afresh each time, which is also less code. | the regression `verdict-beside-a-babbler` |
| A gap that outgrew the queue excluded a correct member, and so did one that took over 200 ms to fill. | The rest is fetched, and a shrinking gap gets 450 ms. | unit tests |

## Telling noise from a failing sender

| option | late removals | needless restarts |
| --- | --- | --- |
| Any errors past the bound on both buses | 91 of 12,000 | 1 |
| Only a failure of its own, and 6 ms of calm after it | 53 of 20,000 | 1, and 2 in 3,000 other seeds |
| Any error while its own error counter is up, and a life-sign period of calm | 72 of 20,000 | 1, and none in those three seeds |

The second row was our first choice, and wrong. A computer that is backing off sends nothing, so it took the worst noise for calm
(`noise-hides-a-voter`). Other changes to the core landed between the rows.

## Measuring the calm

The third row was both too slow and too quick. A counter stays up for a hundred frames after a burst. And a life-sign period can be
6 ms, while a voter that is bus-off stays so for 128 frames of a full bus, which was 27 ms in one run. Campaigns meet either too seldom
to judge a rule, so we drew runs with a bare quorum and one restart, in bursts or in 20 to 50% noise. Half of them need a new era.

| option, each added to the last | late, of 750 that need one | restarts, of 750 that do not | of 2,500 more |
| --- | --- | --- | --- |
| The third row | 405 | 0 | 1 |
| Errors are noise until eight of its own frames get through, and a newcomer does not rest on a silent bus | 232 | 2 | |
| Those eight frames also stand in for the life-sign period | 214 | 2 | |
| A missing acknowledgement ends the run, and only voters judge | 218 | 0 | 4 |
| **It counts the recessive runs that end a bus-off, and waits up to 100 ms from a voter's last word** | 218 | 0 | 0 |

We had thought that a frame which gets through shows calm. But error-passive receivers cannot destroy one. The four restarts of the
fourth row came after the noise had ended, while refills filled the bus. Letting a newcomer persist on a bus that the other has left
behind gave 217 late runs against 218, and keeping greetings for a resting bus gained 2 ms in `slow-restart`, where 10 were needed.

## Tried and dropped

| option | result |
| --- | --- |
| Lean batches for 12 ms after a standstill, in place of two round periods | 18 failing runs of 400, against 18. |
| A computer outside the view relays no request | One that restarts quickly is still in the view. |
| Members stay for as long as both buses are past the bound | It failed two scripts in which a cut-off member must give up. |
| A member that is behind excludes itself sooner (an earlier study) | Late removals fell from 31 to 18, and exclusions rose from 6 to 15. |
| Its catching up outranks prompt data (the same study) | 60 failing runs of 1,687, against 36. |
| Polling everybody once more than f are silent | [Dropped before](polls-by-a-majority.md). |
| Merging promises and votes, for two leaders that fail within 3 ms | Not built. That case is still late with 1 seed in 30. |

**Wrong guess.** Without the queue's limit a campaign seed passed at once. Its member had only hung until the run ended, since
computers ignored a request for so old a gap. A unit test showed it.

## What is left

- A member that is behind when the view changes, mostly among cuts that keep moving on a full bus.
- A needed restart in lasting noise, or in a burst that few senders use up. A voter must [hear calm](hidden-voters.md), or it would restart without need. Members now [leave first](stranded-members.md).
  In `forgetful-voter`, at 125 kbit/s, the first hello comes after 25 ms, since a lull between rounds may be that long.
- A removal that was voted for before a jam must be decided after it, even if the node is well by then.
- A node whose only working bus has a babbler without a guardian hears nobody, and leaves. The checker counts it as correct.
