# Campaigns, fleets, captures, imports and exports

| recurring cause | the invariant that it breaks | for example |
| --- | --- | --- |
| What was missing or cut short was left out of a total, and the total passed. | Every vehicle and seed that was asked for is accounted for. | [fleet-report-green-with-missing-vehicles](fleet-report-green-with-missing-vehicles.md), [fleet-forgets-a-broken-vehicle-whose-bus-dies](fleet-forgets-a-broken-vehicle-whose-bus-dies.md) |
| An earlier result stayed in place, and passed for the new one. | A result names all of its inputs, and is withdrawn when they change. | [junit-stays-green-after-bad-input](junit-stays-green-after-bad-input.md), [fleet-shard-passes-untested-program](fleet-shard-passes-untested-program.md) |
| A listener was trusted like a member. | A capture shows what one adapter heard, by its own clock. The rest is unknown. | [decode-prints-what-no-node-delivered](decode-prints-what-no-node-delivered.md), [decode-clock-step-flags-late](decode-clock-step-flags-late.md) |
| A reader guessed at a form that real files have. | A file gives the same result as a clean one, or a message that names the cause. | [import-enum-default-gives-wrong-period](import-enum-default-gives-wrong-period.md), [import-drops-can-fd-marks-silently](import-drops-can-fd-marks-silently.md) |
| Two copies of one calculation drifted apart. | Each piece of logic is written once. | [generated-label-never-matches-with-fused-multiply-add](generated-label-never-matches-with-fused-multiply-add.md), [generated-stream-numbers-are-wrong-in-cpp-beside-gateways](generated-stream-numbers-are-wrong-in-cpp-beside-gateways.md) |

## Entries

| entry | status | test |
| --- | --- | --- |
| [K24](K24.md): a decoded capture has gaps | closed | [`test_decode_times.py`](../../../tests/system/tools/test_decode_times.py) |
| [K25](K25.md): other tools reject or misread our length codes | no breach | [`test_python_can_reads_the_default_protocol_without_its_length_codes`](../../../tests/system/tools/test_export.py) |
| [K57](K57.md): the fixed slice of the campaign is too gentle | open | [`test_fixed_slice_is_beyond_the_bound_for_a_tenth_of_its_time`](../../../tests/system/tools/test_campaign.py) |
| [aimed-campaign-hangs-on-a-worker-that-a-program-forks-in-a-branch](aimed-campaign-hangs-on-a-worker-that-a-program-forks-in-a-branch.md) | closed | [`test_a_branch_gives_what_an_ordinary_run_does`](../../../tests/system/tools/test_branches.py) |
| [aimed-campaign-passes-a-program-that-failed-its-rehearsal](aimed-campaign-passes-a-program-that-failed-its-rehearsal.md) | closed | [`test_a_failed_rehearsal_fails_the_campaign`](../../../tests/system/tools/test_seen_failures.py) |
| [aimed-campaign-says-not-tried-of-a-trigger-that-fired](aimed-campaign-says-not-tried-of-a-trigger-that-fired.md) | closed | [`test_a_trigger_that_only_the_drawn_faults_fire_counts_as_tried`](../../../tests/system/tools/test_seen_failures.py) |
| [another-runs-disk-passes-if-it-shares-no-entry](another-runs-disk-passes-if-it-shares-no-entry.md) | closed | [`UnnamedDisks.TwoThatShareNoEntryWaitForTheThird`](../../../tests/flatsat/run_roll_test.cpp) |
| [any-local-user-commands-through-the-link](any-local-user-commands-through-the-link.md) | closed | [`test_another_user_commands_only_if_named`](../../../tests/system/ground/test_ground_link.py) |
| [branch-keeps-the-trunks-file-in-a-private-mapping](branch-keeps-the-trunks-file-in-a-private-mapping.md) | closed | [`test_a_branch_gives_what_an_ordinary_run_does`](../../../tests/system/tools/test_branches.py) |
| [branch-loses-the-file-locks-that-its-programs-hold](branch-loses-the-file-locks-that-its-programs-hold.md) | closed | [`test_a_branch_gives_what_an_ordinary_run_does`](../../../tests/system/tools/test_branches.py) |
| [branches-inherit-a-file-that-an-earlier-branch-replaced](branches-inherit-a-file-that-an-earlier-branch-replaced.md) | closed | [`test_a_branch_gives_what_an_ordinary_run_does`](../../../tests/system/tools/test_branches.py) |
| [branches-share-an-fmus-temporary-files-and-miss-a-bug](branches-share-an-fmus-temporary-files-and-miss-a-bug.md) | closed | [`test_each_branch_has_its_own_files_of_an_fmu`](../../../tests/system/devices/test_fmus.py) |
| [campaign-crashes-shrinking-a-chain](campaign-crashes-shrinking-a-chain.md) | closed | [`Shrink.KeepsEachChainWithItsOwnStreams`](../../../tests/campaign/campaign_test.cpp) |
| [campaign-does-not-shrink-a-vehicle-that-has-a-state](campaign-does-not-shrink-a-vehicle-that-has-a-state.md) | closed | [`test_a_vehicle_that_has_a_state_is_shrunk`](../../../tests/system/tools/test_seen_failures.py) |
| [campaign-fails-vehicle-with-retired-node](campaign-fails-vehicle-with-retired-node.md) | closed | [`test_campaign_retired.py`](../../../tests/system/tools/test_campaign_retired.py) |
| [campaign-forgets-a-check-before-a-kill](campaign-forgets-a-check-before-a-kill.md) | closed | [`test_a_campaign_keeps_a_check_that_failed_before_a_kill`](../../../tests/system/tools/test_kept_failures.py) |
| [campaign-forgets-a-crash-before-another-nodes-kill](campaign-forgets-a-crash-before-another-nodes-kill.md) | closed | [`test_a_campaign_keeps_a_crash_that_came_before_another_nodes_kill`](../../../tests/system/tools/test_kept_failures.py) |
| [campaign-passes-a-run-that-was-stopped-from-outside](campaign-passes-a-run-that-was-stopped-from-outside.md) | closed | [`test_a_campaign_runs_again_what_was_killed_from_outside`](../../../tests/system/tools/test_kept_failures.py) |
| [decode-calls-a-held-up-message-punctual](decode-calls-a-held-up-message-punctual.md) | closed | [`test_a_message_that_error_frames_have_held_up_is_not_called_punctual`](../../../tests/system/tools/test_decode_times.py) |
| [decode-clock-step-flags-late](decode-clock-step-flags-late.md): a host's clock made messages late | closed | [`test_decode_times.py`](../../../tests/system/tools/test_decode_times.py) |
| [decode-flags-late-after-a-clock-step-at-the-start](decode-flags-late-after-a-clock-step-at-the-start.md): a step passed for a standstill | closed | [`test_a_clock_step_while_the_group_starts_makes_no_message_late`](../../../tests/system/tools/test_decode_edges.py) |
| [decode-flags-pulse-vehicle-late](decode-flags-pulse-vehicle-late.md): a vehicle with a pulse line decoded as late | closed | [`test_decode_times.py`](../../../tests/system/tools/test_decode_times.py) |
| [decode-flags-punctual-messages-late-behind-a-veto-wait](decode-flags-punctual-messages-late-behind-a-veto-wait.md) | closed | [`test_rounds_that_wait_for_a_veto_together_are_each_on_time`](../../../tests/system/tools/test_decode_times.py) |
| [decode-hides-a-gap-after-the-founding](decode-hides-a-gap-after-the-founding.md): a capture began late, with no remark | closed | [`test_decode.py`](../../../tests/system/tools/test_decode.py) |
| [decode-hides-accepted-positions-in-a-restart](decode-hides-accepted-positions-in-a-restart.md): a restart hid 13 accepted positions | closed | [`test_decode_times.py`](../../../tests/system/tools/test_decode_times.py) |
| [decode-invents-a-clock-skew](decode-invents-a-clock-skew.md): repeated hellos moved every later time | closed | [`test_decode_times.py`](../../../tests/system/tools/test_decode_times.py) |
| [decode-invents-deliveries-at-a-power-cut](decode-invents-deliveries-at-a-power-cut.md): the listener outlived the members | closed | [`test_a_power_cut_during_the_wait_for_an_objection_adds_no_delivery`](../../../tests/system/tools/test_decode_edges.py) |
| [decode-loses-run-on-two-adapters](decode-loses-run-on-two-adapters.md): two adapters decoded worse than one | closed | [`test_decode_times.py`](../../../tests/system/tools/test_decode_times.py) |
| [decode-loses-the-rest-after-two-clocks-drift](decode-loses-the-rest-after-two-clocks-drift.md): one lost copy cost the rest of a capture | closed | [`test_decode_times.py`](../../../tests/system/tools/test_decode_times.py) |
| [decode-lost-frame-flags-late](decode-lost-frame-flags-late.md) | partly open | [`test_decode_times.py`](../../../tests/system/tools/test_decode_times.py) |
| [decode-misses-a-wrapped-late-flag](decode-misses-a-wrapped-late-flag.md) | closed | [`test_a_stamp_that_has_come_round_is_flagged_as_at_the_members`](../../../tests/system/tools/test_decode_times.py) |
| [decode-prints-what-no-node-delivered](decode-prints-what-no-node-delivered.md): an old era ended with deliveries that nobody made | closed | [`test_decode_times.py`](../../../tests/system/tools/test_decode_times.py) |
| [decode-refuses-captures-of-0.4.0](decode-refuses-captures-of-0.4.0.md) | closed | [`test_decode.py`](../../../tests/system/tools/test_decode.py) |
| [decode-refuses-vehicle-after-changed-resume](decode-refuses-vehicle-after-changed-resume.md): no file could decode a changed resume | closed | [`test_decode_times.py`](../../../tests/system/tools/test_decode_times.py) |
| [decode-stops-at-dropcount](decode-stops-at-dropcount.md): candump's own notice ended the decoding | closed | [`test_decode_times.py`](../../../tests/system/tools/test_decode_times.py) |
| [diff-calls-equal-runs-different-after-a-class-is-added](diff-calls-equal-runs-different-after-a-class-is-added.md) | closed | [`test_a_class_that_is_added_at_a_resume_changes_no_digest`](../../../tests/system/tools/test_diff.py) |
| [diff-calls-other-faults-the-same-after-keep](diff-calls-other-faults-the-same-after-keep.md) | closed | [`test_diff_tells_dropped_faults_apart_by_any_key`](../../../tests/system/tools/test_resumed_tools.py) |
| [export-mixes-both-sides-of-a-cut-stock-cable](export-mixes-both-sides-of-a-cut-stock-cable.md) | closed | [`test_a_cut_through_a_stock_vehicles_only_cable_leaves_no_gap`](../../../tests/system/tools/test_decode_times.py) |
| [export-of-an-old-vehicle-is-called-late](export-of-an-old-vehicle-is-called-late.md) | closed | [`test_the_export_of_an_old_vehicle_with_a_pulse_line_is_not_late`](../../../tests/system/tools/test_decode_times.py) |
| [exported-dbc-renames-signals-silently](exported-dbc-renames-signals-silently.md): the exported DBC gave one signal's name to another | closed | [`test_dbc_forms.py`](../../../tests/system/tools/test_dbc_forms.py) |
| [fleet-forgets-a-broken-vehicle-whose-bus-dies](fleet-forgets-a-broken-vehicle-whose-bus-dies.md) | closed | [`test_a_breach_counts_although_the_vehicles_bus_is_then_killed`](../../../tests/system/tools/test_fleet.py) |
| [fleet-opens-the-files-of-private-folders-to-every-local-user](fleet-opens-the-files-of-private-folders-to-every-local-user.md) | closed | [`test_a_copy_is_private_and_a_new_fleet_keeps_a_killed_ones_files`](../../../tests/system/tools/test_working_copies.py) |
| [fleet-passes-with-a-vehicle-cut-short](fleet-passes-with-a-vehicle-cut-short.md) | closed | [`test_a_fleet_with_a_vehicle_that_was_cut_short_is_incomplete`](../../../tests/system/tools/test_unfinished_fleets.py) |
| [fleet-report-green-with-missing-vehicles](fleet-report-green-with-missing-vehicles.md) | closed | [`test_the_page_of_one_shard_names_the_other_vehicles`](../../../tests/system/tools/test_unfinished_fleets.py) |
| [fleet-resume-loses-folders-links-and-renames-of-its-programs](fleet-resume-loses-folders-links-and-renames-of-its-programs.md) | closed | [`test_every_kind_of_change_is_the_runs_own_and_is_kept`](../../../tests/system/tools/test_working_copies.py) |
| [fleet-resume-overwrites-the-users-files-through-a-link](fleet-resume-overwrites-the-users-files-through-a-link.md) | closed | [`test_every_kind_of_change_is_the_runs_own_and_is_kept`](../../../tests/system/tools/test_working_copies.py) |
| [fleet-resume-swaps-a-programs-synced-files-for-unsynced-copies](fleet-resume-swaps-a-programs-synced-files-for-unsynced-copies.md) | closed | [`test_a_resume_syncs_what_it_restores_and_what_it_keeps`](../../../tests/system/tools/test_working_copies.py) |
| [fleet-shard-passes-untested-program](fleet-shard-passes-untested-program.md) | closed | [`test_a_shard_runs_a_changed_program_again`](../../../tests/system/tools/test_unfinished_fleets.py) |
| [follow-ends-at-once-while-a-resume-starts](follow-ends-at-once-while-a-resume-starts.md) | closed | [`test_follow_waits_for_the_run_that_is_starting_in_a_used_folder`](../../../tests/system/tools/test_resumed_tools.py) |
| [generated-c-packs-wrong-initial-values](generated-c-packs-wrong-initial-values.md) | closed | [`test_the_three_languages_give_the_same_numbers_bytes_and_labels`](../../../tests/system/tools/test_c_agrees.py) |
| [generated-label-never-matches-with-fused-multiply-add](generated-label-never-matches-with-fused-multiply-add.md) | closed | [`test_the_three_languages_give_the_same_numbers_bytes_and_labels`](../../../tests/system/tools/test_c_agrees.py) |
| [generated-stream-numbers-are-wrong-in-cpp-beside-gateways](generated-stream-numbers-are-wrong-in-cpp-beside-gateways.md) | closed | [`test_the_three_languages_give_the_same_numbers_bytes_and_labels`](../../../tests/system/tools/test_c_agrees.py) |
| [import-drops-can-fd-marks-silently](import-drops-can-fd-marks-silently.md) | closed | [`test_a_frame_format_may_be_a_number`](../../../tests/system/tools/test_dbc_fd_marks.py) |
| [import-enum-default-gives-wrong-period](import-enum-default-gives-wrong-period.md): a default cycle time of "10" became 1,000 ms | closed | [`test_dbc_forms.py`](../../../tests/system/tools/test_dbc_forms.py) |
| [import-joins-names-at-no-break-spaces](import-joins-names-at-no-break-spaces.md) | closed | [`test_pasted_dbc.py`](../../../tests/system/tools/test_pasted_dbc.py) |
| [import-refuses-valid-dbc-forms](import-refuses-valid-dbc-forms.md): two valid forms of DBC were refused | closed | [`test_dbc_forms.py`](../../../tests/system/tools/test_dbc_forms.py) |
| [import-takes-filter-for-a-keyword](import-takes-filter-for-a-keyword.md) | closed | [`test_a_node_or_signal_may_be_named_filter`](../../../tests/system/tools/test_dbc_forms.py) |
| [imported-slow-bus-fails-without-faults](imported-slow-bus-fails-without-faults.md): life-signs filled an imported 125 kbit/s bus | closed | [`test_dbc_forms.py`](../../../tests/system/tools/test_dbc_forms.py) |
| [in-lockstep-a-send-to-a-dead-sender-is-reported-as-injected](in-lockstep-a-send-to-a-dead-sender-is-reported-as-injected.md) | closed | [`test_a_send_that_finds_its_sender_dead_is_told`](../../../tests/system/ground/test_lockstep.py) |
| [interrupted-campaign-leaves-links-that-swallow-later-results](interrupted-campaign-leaves-links-that-swallow-later-results.md) | closed | [`test_a_slow_trial_start_leaves_the_real_directory_alone`](../../../tests/system/tools/test_working_copies.py) |
| [interrupted-fleet-resume-deletes-a-failed-vehicles-verdict](interrupted-fleet-resume-deletes-a-failed-vehicles-verdict.md) | closed | [`test_an_interrupted_resume_still_fails_for_a_vehicle_that_it_did_not_reach`](../../../tests/system/tools/test_resumed_tools.py) |
| [junit-of-a-killed-run-is-green](junit-of-a-killed-run-is-green.md) | closed | [`test_junit_has_an_error_for_a_run_that_was_killed`](../../../tests/system/tools/test_kept_failures.py) |
| [junit-refuses-a-named-pipe](junit-refuses-a-named-pipe.md) | closed | [`test_junit_goes_through_a_pipe`](../../../tests/system/tools/test_pipeline.py) |
| [junit-stays-green-after-bad-input](junit-stays-green-after-bad-input.md) | closed | [`test_earlier_results_do_not_outlast_a_mistake`](../../../tests/system/tools/test_pipeline.py) |
| [link-says-0-packets-dropped-after-losing-thousands](link-says-0-packets-dropped-after-losing-thousands.md) | closed | [`test_an_interrupted_link_counts_what_it_has_lost`](../../../tests/system/ground/test_ground_link.py) |
| [merge-passes-a-damaged-shard-that-ran-out-of-time](merge-passes-a-damaged-shard-that-ran-out-of-time.md) | closed | [`test_a_damaged_line_is_not_excused_by_a_lack_of_time`](../../../tests/system/tools/test_seen_failures.py) |
| [merge-passes-a-stale-shard-of-new-vehicles](merge-passes-a-stale-shard-of-new-vehicles.md) | closed | [`test_merge_refuses_a_shard_of_new_vehicles_that_is_behind`](../../../tests/system/tools/test_kept_failures.py) |
| [merge-passes-shards-of-an-older-python-module](merge-passes-shards-of-an-older-python-module.md) | closed | [`test_merge_goes_by_the_programs_and_their_modules_and_not_by_their_folders`](../../../tests/system/tools/test_kept_failures.py) |
| [merge-refuses-campaign-shards-from-another-folder](merge-refuses-campaign-shards-from-another-folder.md) | closed | [`test_merge_goes_by_the_programs_and_their_modules_and_not_by_their_folders`](../../../tests/system/tools/test_kept_failures.py) |
| [nearly-full-disk-makes-runs-write-the-users-real-file](nearly-full-disk-makes-runs-write-the-users-real-file.md) | closed | [`test_a_failed_copy_is_an_error`](../../../tests/system/tools/test_working_copies.py) |
| [new-fleet-deletes-the-working-files-of-a-killed-fleet](new-fleet-deletes-the-working-files-of-a-killed-fleet.md) | closed | [`test_a_copy_is_private_and_a_new_fleet_keeps_a_killed_ones_files`](../../../tests/system/tools/test_working_copies.py) |
| [python-sends-wrong-bits-of-fixed-point-signals](python-sends-wrong-bits-of-fixed-point-signals.md) | closed | [`test_python_packs_a_fixed_point_time_exactly`](../../../tests/system/tools/test_wide_signals.py) |
| [replay-differs-after-an-interrupt-before-the-first-view](replay-differs-after-an-interrupt-before-the-first-view.md) | closed | [`test_a_part_that_was_interrupted_before_its_first_view_is_replayed_so`](../../../tests/system/tools/test_resumed_tools.py) |
| [replay-flies-a-whole-part-that-ctrl-c-ended-at-its-start](replay-flies-a-whole-part-that-ctrl-c-ended-at-its-start.md) | closed | [`test_an_unpaced_part_that_was_interrupted_at_its_start_is_replayed_so`](../../../tests/system/tools/test_resumed_tools.py) |
| [replay-from-another-folder-blames-the-program](replay-from-another-folder-blames-the-program.md) | closed | [`test_a_replay_from_another_folder_finds_a_programs_files`](../../../tests/system/tools/test_resumed_tools.py) |
| [replay-misses-its-stop-after-a-killed-part](replay-misses-its-stop-after-a-killed-part.md) | closed | [`test_a_replay_keeps_the_times_of_the_parts_after_a_kill`](../../../tests/system/tools/test_resumed_tools.py) |
| [report-is-green-after-a-campaigns-shards-have-failed](report-is-green-after-a-campaigns-shards-have-failed.md) | closed | [`test_a_shard_that_runs_again_withdraws_the_merged_verdict`](../../../tests/system/tools/test_stale_verdicts.py) |
| [report-shows-retired-streams-as-too-slow](report-shows-retired-streams-as-too-slow.md) | closed | [`test_the_page_gives_no_bound_for_a_retired_stream`](../../../tests/system/tools/test_report.py) |
| [report-why-omits-lasting-faults](report-why-omits-lasting-faults.md): the report left out a fault that was still in force | closed | [`test_report.py`](../../../tests/system/tools/test_report.py) |
| [reports-that-were-not-true](reports-that-were-not-true.md): five small faults in what the tools say | closed | [`test_an_interrupted_run_replays_without_its_trigger`](../../../tests/system/tools/test_true_reports.py) |
| [resume-after-a-refusal-keeps-what-a-program-did-without-its-file](resume-after-a-refusal-keeps-what-a-program-did-without-its-file.md) | closed | [`test_a_flight_that_lacked_a_file_is_not_resumed`](../../../tests/system/tools/test_working_copies.py) |
| [resume-with-another-protect-breaks-a-sound-run](resume-with-another-protect-breaks-a-sound-run.md) | closed | [`test_a_wider_protect_does_not_reach_back_into_earlier_parts`](../../../tests/system/tools/test_resumed_tools.py) |
| [resumed-fleet-shows-the-wrong-time](resumed-fleet-shows-the-wrong-time.md) | closed | [`test_a_resumed_fleet_shows_vehicle_time`](../../../tests/system/tools/test_resumed_tools.py) |
| [resumes-grow-dearer](resumes-grow-dearer.md): each resume of a short run cost more than the one before | closed | [`ManyParts.DoNotEachParseTheIdentifiersThatTheyRepeat`](../../../tests/record/many_parts_test.cpp) |
| [saturated-device-signal-ends-the-bus](saturated-device-signal-ends-the-bus.md) | closed | [`test_a_simulated_device_saturates`](../../../tests/system/tools/test_wide_signals.py) |
| [saved-failure-replays-only-where-it-was-found](saved-failure-replays-only-where-it-was-found.md) | closed | [`test_moved_failures.py`](../../../tests/system/tools/test_moved_failures.py) |
| [script-elsewhere-is-shared](script-elsewhere-is-shared.md) | closed | [`test_a_script_outside_the_working_directory_shares_nothing_beside_itself`](../../../tests/system/tools/test_working_copies.py) |
| [script-in-a-linked-folder-writes-to-the-users-files](script-in-a-linked-folder-writes-to-the-users-files.md) | closed | [`test_a_script_behind_a_link_runs_from_the_copy`](../../../tests/system/tools/test_working_copies.py) |
| [setup-lacks-venv-and-make](setup-lacks-venv-and-make.md): two steps of the manual failed on a bare Debian | closed | [`test_packages.py`](../../../tests/system/tools/test_packages.py) |
| [shard-forgets-a-failure-after-a-resume-or-a-moved-folder](shard-forgets-a-failure-after-a-resume-or-a-moved-folder.md) | closed | [`test_a_shard_keeps_a_failure_through_a_resume_or_a_move`](../../../tests/system/tools/test_kept_failures.py) |
| [shrinking-swaps-a-programs-failure-for-another-that-never-happened](shrinking-swaps-a-programs-failure-for-another-that-never-happened.md) | closed | [`test_shrinking_keeps_the_failure_and_the_commands`](../../../tests/system/tools/test_seen_failures.py) |
| [signed-initial-raw-pattern-refused](signed-initial-raw-pattern-refused.md): a signed `initial_raw` of 128 was refused | closed | [`test_dbc_forms.py`](../../../tests/system/tools/test_dbc_forms.py) |
| [slow-trial-start-overwrites-the-users-real-file](slow-trial-start-overwrites-the-users-real-file.md) | closed | [`test_a_slow_trial_start_leaves_the_real_directory_alone`](../../../tests/system/tools/test_working_copies.py) |
| [small-files-behind-a-link-or-an-x-bit-are-shared-by-all-runs](small-files-behind-a-link-or-an-x-bit-are-shared-by-all-runs.md) | closed | [`test_every_kind_of_change_is_the_runs_own_and_is_kept`](../../../tests/system/tools/test_working_copies.py) |
| [socketcand-drops-frames-on-healthy-bus](socketcand-drops-frames-on-healthy-bus.md): a busy bus was called broken | closed | [`foreign_node_test.cpp`](../../../tests/bridge/foreign_node_test.cpp) |
| [socketcand-refuses-savvycan-frames](socketcand-refuses-savvycan-frames.md): signed hex was refused | closed | [`socketcand_test.cpp`](../../../tests/bridge/socketcand_test.cpp) |
| [status-and-watch-forget-a-failure](status-and-watch-forget-a-failure.md) | closed | [`test_status_shows_a_failure_after_its_bus_has_died_and_in_a_resume`](../../../tests/system/tools/test_kept_failures.py) |
| [system-install-hides-the-python-package](system-install-hides-the-python-package.md): Python did not find the installed package | closed | [`test_packages.py`](../../../tests/system/tools/test_packages.py) |
| [timed-campaign-forgets-finished-seeds-and-their-failures-when-resumed](timed-campaign-forgets-finished-seeds-and-their-failures-when-resumed.md) | closed | [`test_a_timed_campaign_goes_on_from_the_runs_that_it_had_finished`](../../../tests/system/tools/test_seen_failures.py) |
| [vcd-stays-stuck-after-repair](vcd-stays-stuck-after-repair.md): a repaired bus stayed dead in the VCD | closed | [`test_export.py`](../../../tests/system/tools/test_export.py) |
| [wait-gives-another-nodes-line](wait-gives-another-nodes-line.md) | closed | [`test_a_wait_gives_only_what_its_own_node_has_delivered`](../../../tests/system/ground/test_send.py) |
| [write-through-mmap-is-lost-when-results-are-on-tmpfs](write-through-mmap-is-lost-when-results-are-on-tmpfs.md) | closed | [`test_a_write_through_a_mapping_is_kept_on_any_volume`](../../../tests/system/tools/test_working_copies.py) |
| [xtce-mistakes-special-values-for-states](xtce-mistakes-special-values-for-states.md) | closed | [`test_special_values_lie_at_the_ends_of_a_wide_range`](../../../tests/system/ground/test_xtce.py) |
| [xtce-that-real-readers-misread](xtce-that-real-readers-misread.md): a number with one label, and an opcode after a little-endian argument | closed | [`test_a_number_with_a_label_is_read_in_sequence_at_any_value`](../../../tests/system/ground/test_xtce.py) |
