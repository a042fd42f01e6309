# What a guarded babbler costs

One guarded babbler on Kestrel-9 made others late. Its frames take under 6% of the bus, so the cost was in what they drew.
Traces showed five kinds. `bench/single_faults.py --kinds babble` draws the node, buses, phase and length.

| kind | what happened | rule | script |
| --- | --- | --- | --- |
| An old urgent frame | Once in four messages its cell and lap are those of the stream's next, and for good once the sender is stalled. After each commit everybody then held back for it: 1.3 ms of idle bus, up to twice in 5 ms. | Its stamp shows its age, and the test that kept it from starting a hold-back now applies after a commit too. | `replay_holds_nobody_back` |
| An old call | Each began a hold-back of 0.8 to 1.1 ms, every 2.5 ms. | Only the leader's call begins one. Any other follows an election, in a round that is already held. | `tick_call_is_replayed` |
| An old accept | A leader without urgent streams repeats this. For nine rounds in sixteen it seems a later round's, and each copy began a hold-back. On five other vehicles 19 of 600 runs failed, and with the rule none of 1,000. | It begins one only the first time. | `old_accept_is_news_once` |
| An old commit | One in sixteen has the open round's number. All took the round for ended and asked for its accept, which put off the election: attitude took 2.7 ms, in 2 of 1,200 runs of generated vehicles. | The commit that last ended a round of that number counts only if it fits the proposal in hand. That cures one of the two. The other commit was over sixteen rounds old, and still costs 2.02 ms. | `old_commit_in_an_election` |
| An old ask | It drew an answer each time, until the guardians refused that as a repeat. Computers that had ended the round had their commit behind it: attitude took 2.5 ms. | The third equal ask in a row is not answered. | `babbler_repeats_its_ask` |

| option | result |
| --- | --- |
| None | 11 of 4,000 runs fail, half of them with one bus dead. Bulk takes up to 239 ms. |
| Only members' frames start a hold-back (an earlier study) | 8 of 8 campaign failures pass. Not taken: it leaves the 16 ms before the removal, and that is where control was late. |
| The rules for urgent frames and calls | 1 of 4,000 fails. Bulk takes up to 81 ms. |
| Those, and guardians that space equal asks by 20 ms | The same failures as with the rule for asks, but `replayed_short_frame_is_denied` breaks Agreement: a denial is an ask, and must be able to follow every replay. |
| Those, and 3.75 ms | The same again, and the script passes. But an urgent answer has the data's gap of 5 ms, so no gap is both above the answers' and below the data's. |
| **Those, the rule for asks, and the guardians as they were** | 1 of 8,000 fails, where the babbler is readmitted while it lacks a bulk message. A pause can do that too. Of 8,000 campaign seeds 163 fail, against 164. The rule for accepts then made it 70 of 4,000, against 71, and that for commits 29 of 2,000, against 29. |

With every rule but that for commits, none of 2,000 fresh runs fails with both buses, and none of 2,000 with one. Nor does any
of 20 runs of `bench/endurance.toml`, which last 900 s.

**Wrong guess.** I expected to need a guardian that doubles its gap with each repeat. The repeats themselves cost no deadline, and
a healthy leader does send one call again and again, for a stream that is declared and silent.

## A surge's one extra message

Every stream could be one release early. At the start of a surge all urgent streams left their tick at once, each extra message
took a round, and the leader called for the rest. The test was 800 generated vehicles with a surge of attitude, 20 times for 6 ms.

| an urgent stream may be early by | runs that fail |
| --- | --- |
| one release | 10 |
| its jitter and 400 bit times (an earlier study, which cured 2 of 2) | none of those 10 |
| **the same, but only if it is on a tick** | none of those 10 |

A stream without an offset takes a round for each message anyway, and is what a program that answers others declares. So it keeps
its leeway. The checker puts 180 bit times down to a clock, so nothing is refused that it takes to be within its rate.
