# Users' programs and their processes

| recurring cause | the invariant that it breaks | for example |
| --- | --- | --- |
| No news of a program was taken for good news. | A program has passed only once its end has been seen. | [stopped-launcher-hides-a-failed-program](stopped-launcher-hides-a-failed-program.md), [ignored-sigchld-makes-runs-pass](ignored-sigchld-makes-runs-pass.md) |
| A program was blamed for time that it spent waiting for Kestrel. | A time limit counts only while the program could run. | [slow-reader-of-output-blames-a-sound-program](slow-reader-of-output-blames-a-sound-program.md), [ctrl-z-at-the-end-blames-a-sound-program](ctrl-z-at-the-end-blames-a-sound-program.md) |
| A line or a check waited for the end of a turn that never ended. | What a program has done is out of its memory before it goes on. | [outside-kill-loses-history-lines](outside-kill-loses-history-lines.md), [failures-of-processes-go-unlisted](failures-of-processes-go-unlisted.md) |
| A passing failure of the network was final. | Only bad input is refused for good. | [launcher-quits-when-a-cut-takes-dns](launcher-quits-when-a-cut-takes-dns.md), [spoilt-handshake-leaves-node-dead](spoilt-handshake-leaves-node-dead.md) |
| A callback changed what its caller had already tested. | The host looks again after every callback. | [firmware-fires-a-replaced-timer](firmware-fires-a-replaced-timer.md), [moved-timer-loses-the-nodes-wake](moved-timer-loses-the-nodes-wake.md) |

## Entries

| entry | status | test |
| --- | --- | --- |
| [K30](K30.md): without `ptrace`, a stopped node stopped bus time | closed | [`test_lost_links.py`](../../../tests/system/hosting/test_lost_links.py) |
| [K32](K32.md): firmware traps at a program's mistake | no breach |  |
| [K33](K33.md): traffic between machines was not encrypted | closed | [`test_nothing_can_be_overheard_or_replayed`](../../../tests/system/hosting/test_token.py) |
| [K34](K34.md): any user of the machine can reach `--socketcand` | no breach | [`test_the_protocols_frames_cannot_be_forged`](../../../tests/system/hosting/test_socketcand.py) |
| [K56](K56.md): a socketcand client that closes at once loses its last frames | open | [`test_socketcand.py`](../../../tests/system/hosting/test_socketcand.py) |
| [a-write-from-on-excluded-acts-late](a-write-from-on-excluded-acts-late.md) | closed | [`test_a_write_at_an_exclusion_that_comes_in_a_sleep_acts_from_its_instant`](../../../tests/system/hosting/test_plant.py) |
| [any-user-can-use-socketcand](any-user-can-use-socketcand.md) | closed | [`test_only_the_runs_own_user_is_served`](../../../tests/system/hosting/test_socketcand.py) |
| [async-callback-never-runs](async-callback-never-runs.md) | closed | [`test_a_callback_whose_body_would_never_run_fails_the_run`](../../../tests/system/hosting/test_stray_failures.py) |
| [bus-gives-up-on-a-launcher-that-kills-slowly](bus-gives-up-on-a-launcher-that-kills-slowly.md) | closed | [`test_a_pause_hides_no_program_that_never_exits`](../../../tests/system/hosting/test_patience.py) |
| [bus-waits-for-retired-nodes](bus-waits-for-retired-nodes.md): the muster counted retired nodes | closed | [`test_lost_links.py`](../../../tests/system/hosting/test_lost_links.py) |
| [c-check-that-fails-at-the-end-passes](c-check-that-fails-at-the-end-passes.md) | closed | [`test_a_false_check_fails_the_run_even_if_the_call_fails`](../../../tests/system/hosting/test_c_programs.py) |
| [c-program-starts-on-resume-though-its-stream-is-removed](c-program-starts-on-resume-though-its-stream-is-removed.md) | closed | [`test_a_stream_that_a_resume_retires_fails_the_start`](../../../tests/system/hosting/test_c_programs.py) |
| [c-states-that-differ-at-the-end-pass](c-states-that-differ-at-the-end-pass.md) | closed | [`test_a_c_programs_last_states_are_compared`](../../../tests/system/hosting/test_after_the_end.py) |
| [check-state-is-forgotten-at-a-resume](check-state-is-forgotten-at-a-resume.md) | closed | [`test_a_state_is_compared_with_those_of_earlier_parts`](../../../tests/system/hosting/test_stray_failures.py) |
| [closed-output-goes-into-the-link](closed-output-goes-into-the-link.md) | closed | [`test_the_result_is_the_same_under_any_parent`](../../../tests/system/hosting/test_inheritance.py) |
| [corrupted-refusal-kills-the-node](corrupted-refusal-kills-the-node.md): the link did not know one refusal | closed | [`Replies.CarryEveryReasonForARefusalAndNoOther`](../../../tests/link/messages_test.cpp) |
| [cpp-host-is-gone-in-the-programs-destructor](cpp-host-is-gone-in-the-programs-destructor.md) | closed | [`test_a_cpp_program_may_use_its_host_in_its_destructor`](../../../tests/system/hosting/test_after_the_end.py) |
| [ctrl-c-through-tee-loses-junit](ctrl-c-through-tee-loses-junit.md) | closed | [`test_the_result_is_the_same_under_any_parent`](../../../tests/system/hosting/test_inheritance.py) |
| [ctrl-z-at-the-end-blames-a-sound-program](ctrl-z-at-the-end-blames-a-sound-program.md): a stop of the run counted against its programs | closed | [`test_patience.py`](../../../tests/system/hosting/test_patience.py) |
| [cut-link-loses-history-lines](cut-link-loses-history-lines.md) | closed | [`test_the_history_has_what_a_program_was_told_behind_a_dead_link`](../../../tests/system/hosting/test_returning_links.py) |
| [every-inject-rewrites-all-earlier-ones](every-inject-rewrites-all-earlier-ones.md) | closed | [`test_each_injection_is_stored_once_and_the_command_stays_short`](../../../tests/system/hosting/test_replay_command.py) |
| [failing-disk-slows-the-run-without-bound](failing-disk-slows-the-run-without-bound.md) | closed | [`backlog_test.cpp`](../../../tests/sim/backlog_test.cpp) |
| [failures-of-processes-go-unlisted](failures-of-processes-go-unlisted.md) | closed | [`test_a_failed_check_is_listed_although_the_plant_dies_in_that_step`](../../../tests/system/hosting/test_plant.py) |
| [firmware-fires-a-replaced-timer](firmware-fires-a-replaced-timer.md) | closed | [`Runner.ATimerThatACallbackMovesAsItComesDueFiresAtItsNewTime`](../../../tests/firmware/runner_test.cpp) |
| [firmware-queue-stays-full-after-it-drains](firmware-queue-stays-full-after-it-drains.md) | closed | [`Runner.ARetryFindsRoomOnceTheQueueHasDrained`](../../../tests/firmware/runner_test.cpp) |
| [firmware-shutdown-gives-needless-unknowns](firmware-shutdown-gives-needless-unknowns.md) | closed |  |
| [firmware-switch-off-gives-unknown](firmware-switch-off-gives-unknown.md) | closed | [`Runner.SwitchingOffWaitsForTheOutcomesForASecondAtMost`](../../../tests/firmware/runner_test.cpp) |
| [fleet-status-calls-a-stopped-vehicle-ok](fleet-status-calls-a-stopped-vehicle-ok.md) | closed | [`test_a_fleet_calls_only_the_sound_vehicle_ok`](../../../tests/system/hosting/test_status.py) |
| [force-lasts-too-long-after-a-resume](force-lasts-too-long-after-a-resume.md) | closed | [`test_a_force_from_the_start_lasts_no_longer_after_a_resume`](../../../tests/system/hosting/test_plant.py) |
| [frozen-life-writes-after-its-replacement](frozen-life-writes-after-its-replacement.md) | closed | [`test_a_frozen_life_does_not_write_after_its_replacement`](../../../tests/system/hosting/test_last_turns.py) |
| [hand-attached-program-senses-zero](hand-attached-program-senses-zero.md): a program got no outputs of the plant | closed | [`test_lost_links.py`](../../../tests/system/hosting/test_lost_links.py) |
| [held-submit-gets-no-outcome](held-submit-gets-no-outcome.md) | closed | [`test_a_submit_that_still_waits_for_a_wake_as_the_run_ends_gets_its_outcome`](../../../tests/system/hosting/test_waking.py) |
| [helper-launcher-locks-out-the-first-after-a-cut](helper-launcher-locks-out-the-first-after-a-cut.md): one shared node refused a whole launcher | closed | [`test_returning_links.py`](../../../tests/system/hosting/test_returning_links.py) |
| [history-loses-lines-when-a-program-throws](history-loses-lines-when-a-program-throws.md): a turn's lines died with its exception | closed | [`test_dying_programs.py`](../../../tests/system/hosting/test_dying_programs.py) |
| [hung-program-passes-once-its-link-is-gone](hung-program-passes-once-its-link-is-gone.md): nobody timed a process without a link | closed | [`test_returning_links.py`](../../../tests/system/hosting/test_returning_links.py) |
| [hung-program-passes-over-tcp](hung-program-passes-over-tcp.md): a hang over TCP was no failure | closed | [`test_dying_programs.py`](../../../tests/system/hosting/test_dying_programs.py) |
| [ignored-sigchld-makes-runs-pass](ignored-sigchld-makes-runs-pass.md) | closed | [`test_the_result_is_the_same_under_any_parent`](../../../tests/system/hosting/test_inheritance.py) |
| [interrupted-run-replays-differently](interrupted-run-replays-differently.md) | closed | [`test_the_replay_of_an_interrupted_run_gives_its_history`](../../../tests/system/hosting/test_replay.py) |
| [kestrel-node-cannot-bring-back-a-killed-node](kestrel-node-cannot-bring-back-a-killed-node.md): a dead node's name was still taken | closed | [`test_lost_links.py`](../../../tests/system/hosting/test_lost_links.py) |
| [key-log-is-written-to-a-closed-file](key-log-is-written-to-a-closed-file.md) | closed | [`test_the_key_log_has_every_connection`](../../../tests/system/hosting/test_inheritance.py) |
| [kill-in-the-last-turn-has-no-crash](kill-in-the-last-turn-has-no-crash.md) | closed | [`test_a_program_that_is_killed_in_the_runs_last_turn_has_a_crash`](../../../tests/system/hosting/test_last_turns.py) |
| [kill-just-after-a-resume-gives-false-breaches](kill-just-after-a-resume-gives-false-breaches.md) | closed | [`test_a_kill_just_after_a_nodes_turn_follows_that_turns_lines`](../../../tests/system/hosting/test_dying_programs.py) |
| [kill-of-a-late-rigs-program-aborts-the-run](kill-of-a-late-rigs-program-aborts-the-run.md) | closed | [`test_late_rigs.py`](../../../tests/system/hosting/test_late_rigs.py) |
| [kill-of-stopped-node-is-backdated](kill-of-stopped-node-is-backdated.md): a killed node seemed to resume | closed | [`test_dying_programs.py`](../../../tests/system/hosting/test_dying_programs.py) |
| [killed-bus-forgets-program-failures](killed-bus-forgets-program-failures.md) | closed | [`test_a_killed_bus_keeps_the_failures_of_its_programs`](../../../tests/system/hosting/test_program_failures.py) |
| [last-states-vanish-with-the-environment](last-states-vanish-with-the-environment.md) | closed | [`test_last_states_are_never_dropped_in_silence`](../../../tests/system/hosting/test_after_the_end.py) |
| [late-states-that-cannot-be-sent-pass](late-states-that-cannot-be-sent-pass.md) | closed | [`test_last_states_are_never_dropped_in_silence`](../../../tests/system/hosting/test_after_the_end.py) |
| [launcher-gives-up-after-a-cut](launcher-gives-up-after-a-cut.md): a launcher was refused for its own old connection | closed | [`test_lost_links.py`](../../../tests/system/hosting/test_lost_links.py) |
| [launcher-quits-when-a-cut-takes-dns](launcher-quits-when-a-cut-takes-dns.md): one failed lookup ended `kestrel node` | closed | [`test_lost_links.py`](../../../tests/system/hosting/test_lost_links.py) |
| [leaver-gets-a-timer-and-no-end-of-its-fetch](leaver-gets-a-timer-and-no-end-of-its-fetch.md) | closed | [`test_last_turns.py`](../../../tests/system/hosting/test_last_turns.py) |
| [link-cut-during-a-restart-leaves-nodes-dead](link-cut-during-a-restart-leaves-nodes-dead.md): a launcher came back before its nodes were missed | closed | [`test_returning_links.py`](../../../tests/system/hosting/test_returning_links.py) |
| [members-messages-unknown-at-the-end-of-a-run](members-messages-unknown-at-the-end-of-a-run.md) | closed | [`test_winding_down.py`](../../../tests/system/hosting/test_winding_down.py) |
| [moved-timer-loses-the-nodes-wake](moved-timer-loses-the-nodes-wake.md): a moved timer silenced a computer | closed | [`test_sleeping_programs.py`](../../../tests/system/hosting/test_sleeping_programs.py) |
| [node-obeys-a-bus-without-the-token](node-obeys-a-bus-without-the-token.md): a launcher obeyed any listener | closed | [`test_token.py`](../../../tests/system/hosting/test_token.py) |
| [now-is-held-at-timer-beyond-clock-error](now-is-held-at-timer-beyond-clock-error.md) | closed | [`ApplicationClock.ALeapPastATimerShowsAtOnce`](../../../tests/node/application_clock_test.cpp) |
| [now-steps-back-at-a-past-timer](now-steps-back-at-a-past-timer.md): `now` went back by 7 µs | closed | [`ApplicationClock.ATimerThatFiresAfterALeapHasShownTakesNoTimeBack`](../../../tests/node/application_clock_test.cpp) |
| [on-left-precedes-a-refusal](on-left-precedes-a-refusal.md) | closed | [`test_on_left_follows_every_outcome`](../../../tests/system/hosting/test_last_turns.py) |
| [one-ctrl-c-of-a-python-driver-gives-no-verdict](one-ctrl-c-of-a-python-driver-gives-no-verdict.md): the driver's `SIGTERM` was a second request | closed | [`test_patience.py`](../../../tests/system/hosting/test_patience.py) |
| [outside-kill-before-a-scripted-crash-goes-unnoticed](outside-kill-before-a-scripted-crash-goes-unnoticed.md) | closed | [`test_a_kill_beside_a_scripted_fault_hides_no_failure`](../../../tests/system/hosting/test_hidden_kills.py) |
| [outside-kill-loses-history-lines](outside-kill-loses-history-lines.md): a killed program took its last lines with it | closed | [`test_dying_programs.py`](../../../tests/system/hosting/test_dying_programs.py) |
| [outside-kill-while-starting-is-blamed](outside-kill-while-starting-is-blamed.md): a program that was killed as it loaded was blamed | closed | [`test_dying_programs.py`](../../../tests/system/hosting/test_dying_programs.py) |
| [oversize-state-is-silent-in-firmware](oversize-state-is-silent-in-firmware.md) | open |  |
| [own-exit-130-is-no-failure](own-exit-130-is-no-failure.md): some exit statuses passed for signals | closed | [`test_dying_programs.py`](../../../tests/system/hosting/test_dying_programs.py) |
| [plant-values-get-other-names-after-a-change-is-undone](plant-values-get-other-names-after-a-change-is-undone.md) | closed | [`test_a_change_of_its_values_that_is_undone_gets_its_heading_again`](../../../tests/system/hosting/test_plant.py) |
| [porting-flags-not-measured](porting-flags-not-measured.md) | closed | [`test_the_manual_prints_the_flags_that_are_measured`](../../../tests/system/hosting/test_cortex_m4.py) |
| [program-that-hangs-on-restart-passes](program-that-hangs-on-restart-passes.md): a hang before attaching was no failure | closed | [`test_dying_programs.py`](../../../tests/system/hosting/test_dying_programs.py) |
| [program-that-reacts-after-all-is-late](program-that-reacts-after-all-is-late.md) | partly open | [`test_its_submits_keep_their_deadline`](../../../tests/system/hosting/test_waking.py) |
| [programs-reach-a-states-own-streams](programs-reach-a-states-own-streams.md) | closed | [`test_a_program_cannot_use_a_states_own_streams_even_once_it_is_removed`](../../../tests/system/state/test_true_state.py) |
| [pytest-passes-when-the-vehicle-never-ran](pytest-passes-when-the-vehicle-never-ran.md): a refused run passed a test that never waited | closed | [`test_dying_programs.py`](../../../tests/system/hosting/test_dying_programs.py) |
| [python-exception-in-a-thread-or-at-exit-passes](python-exception-in-a-thread-or-at-exit-passes.md) | closed | [`test_an_exception_that_python_only_prints_fails_the_run`](../../../tests/system/hosting/test_stray_failures.py) |
| [python-inject-hides-a-miss](python-inject-hides-a-miss.md): `Simulation.inject` dropped "had no effect" | closed | [`test_dying_programs.py`](../../../tests/system/hosting/test_dying_programs.py) |
| [python-set-gives-another-history-each-run](python-set-gives-another-history-each-run.md) | closed | [`test_a_set_of_names_has_one_order_in_every_run`](../../../tests/system/hosting/test_stray_failures.py) |
| [reconnecting-launcher-revives-a-node-that-left](reconnecting-launcher-revives-a-node-that-left.md): a reconnection counted as a request | closed | [`test_returning_links.py`](../../../tests/system/hosting/test_returning_links.py) |
| [redirected-output-hangs-a-sound-program](redirected-output-hangs-a-sound-program.md): the library waited on the wrong file | closed | [`test_dying_programs.py`](../../../tests/system/hosting/test_dying_programs.py) |
| [rejoin-recipe-overflows-the-link](rejoin-recipe-overflows-the-link.md): a busy callback killed its node | closed | [`test_dying_programs.py`](../../../tests/system/hosting/test_dying_programs.py) |
| [replay-differs-after-ctrl-c-with-a-restart-due](replay-differs-after-ctrl-c-with-a-restart-due.md): the replay had a restart that the run lacked | closed | [`test_replay_command.py`](../../../tests/system/hosting/test_replay_command.py) |
| [replay-differs-without-warning-after-disk-damage-or-a-killed-plant](replay-differs-without-warning-after-disk-damage-or-a-killed-plant.md) | closed | [`test_a_disk_that_is_damaged_between_two_parts_makes_the_replay_inexact`](../../../tests/system/hosting/test_replay_command.py) |
| [replay-floods-a-c-programs-queue](replay-floods-a-c-programs-queue.md) | closed | [`test_a_replay_goes_at_the_programs_pace_and_costs_no_live_event`](../../../tests/system/hosting/test_c_programs.py) |
| [reset-connection-leaves-node-dead](reset-connection-leaves-node-dead.md): a reset looked like a kill | closed | [`test_lost_links.py`](../../../tests/system/hosting/test_lost_links.py) |
| [rotated-plant-log-loses-its-heading](rotated-plant-log-loses-its-heading.md) | closed | [`test_a_rotated_log_begins_again_with_its_heading`](../../../tests/system/hosting/test_plant.py) |
| [run-hangs-when-a-forked-worker-outlives-its-program](run-hangs-when-a-forked-worker-outlives-its-program.md): a dead program's socket stayed open | closed | [`test_dying_programs.py`](../../../tests/system/hosting/test_dying_programs.py) |
| [second-sigterm-is-ignored](second-sigterm-is-ignored.md): only `SIGINT` was counted | closed | [`test_lost_links.py`](../../../tests/system/hosting/test_lost_links.py) |
| [sigint-blames-a-python-program](sigint-blames-a-python-program.md): `SIGINT` passed for an exception | closed | [`test_dying_programs.py`](../../../tests/system/hosting/test_dying_programs.py) |
| [silent-machine-stalls-bus-for-minutes](silent-machine-stalls-bus-for-minutes.md): a frozen launcher was waited for, node by node | closed | [`test_lost_links.py`](../../../tests/system/hosting/test_lost_links.py) |
| [slow-reader-hides-a-program-that-never-exits](slow-reader-hides-a-program-that-never-exits.md): a program that hung after the run passed | closed | [`test_patience.py`](../../../tests/system/hosting/test_patience.py) |
| [slow-reader-of-output-blames-a-sound-program](slow-reader-of-output-blames-a-sound-program.md): the reader's time was charged to the program | closed | [`test_patience.py`](../../../tests/system/hosting/test_patience.py) |
| [spoilt-handshake-leaves-node-dead](spoilt-handshake-leaves-node-dead.md): an altered handshake passed for a wrong token | closed | [`test_returning_links.py`](../../../tests/system/hosting/test_returning_links.py) |
| [stand-in-overwrites-a-programs-state](stand-in-overwrites-a-programs-state.md) | closed | [`test_a_resume_cannot_pass_a_state_between_programs_and_stand_ins`](../../../tests/system/state/test_true_state.py) |
| [state-is-not-saved-or-not-restored](state-is-not-saved-or-not-restored.md) | closed | [`test_true_state.py`](../../../tests/system/state/test_true_state.py) |
| [state-that-outgrows-its-bytes-stops-all-replicas](state-that-outgrows-its-bytes-stops-all-replicas.md) | closed | [`test_replicas_fly_on_while_their_state_is_too_large_and_then_take_a_joiner`](../../../tests/system/state/test_state_programs.py) |
| [status-shows-a-dead-bus-as-working](status-shows-a-dead-bus-as-working.md) | closed | [`test_status_names_each_trouble_until_it_is_over`](../../../tests/system/hosting/test_status.py) |
| [stopped-launcher-blames-a-sound-program](stopped-launcher-blames-a-sound-program.md) | closed | [`test_a_stopped_launcher_gets_no_program_blamed`](../../../tests/system/hosting/test_patience.py) |
| [stopped-launcher-hides-a-failed-program](stopped-launcher-hides-a-failed-program.md): a failed program passed | closed | [`test_patience.py`](../../../tests/system/hosting/test_patience.py) |
| [stopped-remote-node-is-a-crash](stopped-remote-node-is-a-crash.md) | closed | [`test_remote_stops.py`](../../../tests/system/hosting/test_remote_stops.py) |
| [stray-byte-on-tls-link-blames-a-sound-program](stray-byte-on-tls-link-blames-a-sound-program.md): any byte was the program's speech | closed | [`test_returning_links.py`](../../../tests/system/hosting/test_returning_links.py) |
| [time-driven-c-program-misses-every-deadline](time-driven-c-program-misses-every-deadline.md) | closed | [`test_a_time_driven_program_may_pick_its_time_after_an_event`](../../../tests/system/hosting/test_c_programs.py) |
| [tls-policy-is-blamed-on-the-token](tls-policy-is-blamed-on-the-token.md) | closed | [`test_a_tls_policy_is_met_or_named`](../../../tests/system/hosting/test_inheritance.py) |
| [unknown-when-disks-return-at-shutdown](unknown-when-disks-return-at-shutdown.md) | open | [`test_no_message_is_unknown_if_the_disks_return_in_the_last_moment`](../../../tests/system/hosting/test_winding_down.py) |
