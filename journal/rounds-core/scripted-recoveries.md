# Scripted recoveries

**Problem.** Of 14 past fixes taken out one at a time, 12 left their regression test passing: a seed stops reaching its bug
when timing shifts. Nor could a reviewer see a recovery without reading a trace of thousands of frames.

**Choice.** Text scripts that aim at frames by kind, on the real stack and wire, in `tests/recoveries`. A fake wire would
have been simpler, but most recoveries rest on arbitration, merged frames and silence. The 37 scripts take half a second,
with eight seeds each.

**What a listing holds.** Each bus's frames in order, with senders and without times. The buses are listed apart, so that a
life-sign on one cannot reorder the listing. Marks are asserted by commands that rewriting leaves alone, so a rewritten
listing cannot hide that the rare path is gone.

**What failed.** Running each script under several seeds showed what jitter decides. Of the first 18 scripts, at least 6 changed
with the seed:

| cause | remedy |
| --- | --- |
| Followers race to promise, within 2 µs. | `blur` lists a run of one kind without senders. |
| A link that returns in mid-round may or may not destroy a frame. | End the fault after a frame, not after a time. |
| Idle rounds fall inside a `wait`. | List only the kinds that matter there. |

After that, 33 of 34 scripts gave one listing under 300 seeds, and the last was mended in the third way.

**Deceiving a sender** takes two flips: the last bit but one at those who are to miss the frame, and the last bit at everyone
else, who then do not see the error flag begin.

**Deadlines are not checked after a replay.** A guest controller sends it, past any guardian. That is beyond the bound, which the
checker cannot see. With the leader dead, one stale commit made a delivery take 2.6 ms.

## The tests that rested on a seed

We took eight fixes of the present core out, one at a time. Only two still failed the seeds that were kept for them. The
folders of `tests/regressions` stay as hard runs, and these scripts guard what they were named for. Twenty-eight of the
folders date from the former core, whose fixes no longer exist, so their scripts play the same situation on this one.

| folders | scripts |
| --- | --- |
| `polls-during-a-stall`, `behind-after-a-standstill`, `stalled-nodes-send-from-their-mailboxes` | `polls_in_a_stall` |
| `burst-on-the-only-bus-across-a-cut` | `burst_on_a_members_only_bus`, for one member |
| `message-without-a-date` | `clock_message_without_a_date` |
| `silent-newcomer-dies-with-the-leader` | `newcomer_dies_before_its_admission` |
| `burst-beside-a-silent-bus` | `burst_beside_a_stuck_bus` |
| `babbler-beside-a-dead-bus` | `babbler_beside_a_dead_bus` |
| `proposal-dies-with-its-leader` | `message_dies_with_the_leader` |
| `babbler-repeats-*`, `copy-lingers-behind-the-guardian`, `later-message-passes-for-a-late-one` | `replayed_data`, `replay_that_the_leader_missed` |
| `corrupt*`, `doubtful-vote-outlives-its-timeout` | `garbled_copy*`, `replayed_accept`, and [every pair of flips](../docs/corruption.md#tests) |
| `dead-bus-deposes-a-live-leader`, `cut-bus-and-paused-leader`, `new-leader-takes-a-bus-for-idle` | `owner_on_a_cut_bus`, `stuck_bus`, `second_copy_is_stuck` |
| `era-known-only-to-an-absent-disk`, `two-eras-with-one-digest`, `views-that-nobody-delivers` | `blank_disks_found_nothing`, `founding_an_era`, `owner_that_is_behind` |
| `lost-voter-is-needed`, `stalled-group-waits-for-repair`, `old-votes-make-a-node-fresh`, `slow-rounds-outlast-freshness` | `stale_voter_is_needed`, `voter_lacks_a_whole_batch`, `outrun_by_*` |
| `joiner-deposes-leaders`, `returning-node-delays-an-election`, `catching-up-round-by-round` | `newcomer_has_no_vote`, `deaf_follower`, `leader_back_from_a_cut` |
| `asker-holds-back-its-own-ask` | `commit_missed`, `data_missed` |
| `accept-beyond-a-stretch-on-one-disk` | the `Accept` tests in `tests/protocol/log_test.cpp` |

**Still without a script.**

| test | why |
| --- | --- |
| `rounds-put-off-a-poll`, `polls-held-back-by-a-backlog`, `test_a_late_answer_does_not_pass_for_a_later_round` | They need rounds back to back, which the scripts' vehicle cannot submit. The last one's seeds do still fail without its fix. |
| `poll-that-everybody-sends`, `late-relay-of-a-dead-node`, `behind-across-a-bridge` | No test fails without their fixes. A script for the first passed either way, and was dropped. |
| `test_a_passive_receiver_gets_back_in...`, `test_nodes_that_fall_behind_together...` | They need a full bus. |
| `bus-sticks-in-an-intermission`, `stale-message-after-rejoining` | They test the simulator's waking, and not the protocol. |
