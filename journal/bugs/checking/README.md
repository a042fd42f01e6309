# The checker and its verdicts

| recurring cause | the invariant that it breaks | for example |
| --- | --- | --- |
| Nothing was tested, and the lack of a breach counted as a pass. | A pass needs evidence. What never ran or was never judged is `not judged`, in every output. | [junit-programs-green-without-programs](junit-programs-green-without-programs.md), [adversary-passes-having-judged-nothing](adversary-passes-having-judged-nothing.md) |
| An excuse outlived its cause, or came from the product's own mistake. | Only an injected fault excuses, and only for the time that the promise names. | [errors-before-a-reboot-excuse-later-missed-deadlines](errors-before-a-reboot-excuse-later-missed-deadlines.md), [needless-removal-excuses-refusals](needless-removal-excuses-refusals.md) |
| Two things had one time, and were read in a fixed order. | Within an instant, the order comes from what caused what. | [crash-at-a-resumed-first-view-breaks-recovery](crash-at-a-resumed-first-view-breaks-recovery.md) |
| The checker forgot something to save memory. | What is forgotten has been judged in full. | [check-passes-wrong-log-under-retention](check-passes-wrong-log-under-retention.md), [long-deadline-makes-checker-wrong-both-ways](long-deadline-makes-checker-wrong-both-ways.md) |

## Entries

| entry | status | test |
| --- | --- | --- |
| [K19](K19.md): equal payloads confused the checker | closed | [`Grace.ARecoveredSendersMessagesHaveNoDeadlineForTwentyMilliseconds`](../../../tests/verify/timeliness_test.cpp) |
| [K20](K20.md): the two checkers differ | closed | [`test_the_two_checkers_agree_on_refusals_after_a_needless_removal`](../../../tests/system/checking/test_checkers_agree.py) |
| [K21](K21.md) | closed | [`Agreement.CatchesAMemberThatNeverDeliversTheLastPositionAlthoughNobodyAcceptedIt`](../../../tests/verify/agreement_test.cpp) |
| [K22](K22.md): a test of unjudged deadlines rested on timing | closed | [`test_noise_from_time_zero_costs_no_deadline_before_it_passes_the_bound`](../../../tests/system/checking/test_verdicts.py) |
| [K62](K62.md): known failures could hide worse ones | partly open | [`test_known_failures.py`](../../../tests/system/project/test_known_failures.py) |
| [K76](K76.md): a timed fault can miss the frame that it was written for | no breach |  |
| [adversary-drops-the-slowest-runs](adversary-drops-the-slowest-runs.md) | closed | [`Adversary.KeepsWhatWasWithinTheBoundOfARunThatLeavesIt`](../../../tests/adversary/search_test.cpp) |
| [adversary-passes-having-judged-nothing](adversary-passes-having-judged-nothing.md) | closed | [`test_a_slow_start_without_faults_excuses_no_deadline`](../../../tests/system/checking/test_verdicts.py) |
| [bus-killed-early-in-a-resume-breaks-agreement-for-good](bus-killed-early-in-a-resume-breaks-agreement-for-good.md) | closed | [`test_a_part_that_left_nothing_in_the_record_may_have_saved_a_state`](../../../tests/system/storage/test_restored_backups.py) |
| [campaign-blames-a-lone-computer-for-a-repeat-that-is-none](campaign-blames-a-lone-computer-for-a-repeat-that-is-none.md) | closed | [`test_a_lone_computers_constant_messages_are_no_repeats`](../../../tests/system/tools/test_true_reports.py) |
| [campaign-counts-any-scenario-as-inside-the-proof](campaign-counts-any-scenario-as-inside-the-proof.md) | closed | [`test_only_the_faults_of_its_model_stay_inside_a_proof`](../../../tests/system/checking/test_no_false_pass.py) |
| [campaign-passes-a-program-that-never-started](campaign-passes-a-program-that-never-started.md): a false pass at the documented gate | closed | [`test_untried_programs.py`](../../../tests/system/checking/test_untried_programs.py) |
| [capture-of-stock-adapters-passes-missed-deadlines](capture-of-stock-adapters-passes-missed-deadlines.md) | closed | [`test_a_capture_of_stock_adapters_shows_missed_deadlines`](../../../tests/system/checking/test_no_false_pass.py) |
| [chain-bound-ignores-the-second-gateway](chain-bound-ignores-the-second-gateway.md) | closed | [`test_a_chains_bound_covers_the_second_gateway`](../../../tests/system/checking/test_no_false_pass.py) |
| [check-after-kill-blames-retention](check-after-kill-blames-retention.md) | closed | [`Disks.MayBeHalfASecondAheadOfARecordThatIsCutShort`](../../../tests/verify/memory_test.cpp) |
| [check-passes-a-skipped-position](check-passes-a-skipped-position.md) | closed | [`Agreement.CatchesASkipByWhicheverMemberIsAheadOfTheOthers`](../../../tests/verify/agreement_test.cpp) |
| [check-passes-wrong-log-under-retention](check-passes-wrong-log-under-retention.md) | closed | [`Disks.ThatHoldOnlyPartOfABlockAreStillCompared`](../../../tests/verify/memory_test.cpp) |
| [checker-does-not-judge-fetches](checker-does-not-judge-fetches.md) | partly open | [`test_the_checker_judges_what_was_fetched`](../../../tests/system/durability/test_fetching.py) |
| [checker-excuses-outlast-their-cause](checker-excuses-outlast-their-cause.md) | closed | [`test_a_leaver_may_give_up_on_an_outcome_only_as_the_group_restarts`](../../../tests/system/checking/test_outside_restarts.py) |
| [checker-passes-what-stands-still](checker-passes-what-stands-still.md): hangs ended in "All promises held" | closed | [`Standstill.AFetchThatGivesNothingForSecondsFails`](../../../tests/verify/standstill_test.cpp) |
| [checker-walks-a-skipped-era](checker-walks-a-skipped-era.md) | open | [`test_shelved_claims.py`](../../../tests/system/durability/test_shelved_claims.py) |
| [crash-at-a-resumed-first-view-breaks-recovery](crash-at-a-resumed-first-view-breaks-recovery.md) | closed | [`Life.ThatCrashesInTheInstantOfItsFirstLinesIsOver`](../../../tests/verify/excuses_test.cpp) |
| [early-kill-then-added-node-breaks-membership](early-kill-then-added-node-breaks-membership.md) | closed | [`test_a_node_that_is_added_before_the_record_has_any_history_is_no_failed_one`](../../../tests/system/checking/test_resumed_runs.py) |
| [errors-before-a-reboot-excuse-later-missed-deadlines](errors-before-a-reboot-excuse-later-missed-deadlines.md) | closed | [`test_errors_before_a_reboot_excuse_nothing_after_it`](../../../tests/system/checking/test_no_false_pass.py) |
| [fast-clock-keeps-an-excess-alive](fast-clock-keeps-an-excess-alive.md) | closed | [`Excuse.OfAnExcessDoesNotReturnAtASenderWhoseClockIsFast`](../../../tests/verify/excuses_test.cpp) |
| [history-of-a-resumed-run-has-needless-unknowns](history-of-a-resumed-run-has-needless-unknowns.md) | closed | [`test_a_parts_last_lines_are_judged_ahead_of_the_resume_in_a_history`](../../../tests/system/checking/test_resumed_runs.py) |
| [junit-passes-a-program-that-never-started](junit-passes-a-program-that-never-started.md) | closed | [`test_untried_programs.py`](../../../tests/system/checking/test_untried_programs.py) |
| [junit-programs-green-without-programs](junit-programs-green-without-programs.md) | closed | [`test_programs_that_never_ran_do_not_pass`](../../../tests/system/checking/test_untried_programs.py) |
| [kill-in-a-refill-under-retention-breaks-recovery](kill-in-a-refill-under-retention-breaks-recovery.md) | closed | [`Refilling.ADiskNeedNotBeRefilledBelowTheLimitThatItStartsWith`](../../../tests/verify/refill_test.cpp) |
| [late-removal-has-no-time](late-removal-has-no-time.md) | closed | [`Removal.ThatNeverComesHasItsTimeInTheVerdict`](../../../tests/verify/excuses_test.cpp) |
| [leaver-that-a-cut-has-put-out-is-blamed-for-refusals](leaver-that-a-cut-has-put-out-is-blamed-for-refusals.md) | closed | [`test_a_leaver_that_a_cut_has_put_out_may_refuse_before_it_says_so`](../../../tests/system/checking/test_rare_excuses.py) |
| [long-deadline-makes-checker-wrong-both-ways](long-deadline-makes-checker-wrong-both-ways.md) | closed | [`memory_test.cpp`](../../../tests/verify/memory_test.cpp) |
| [many-crosswise-choices-give-a-false-alarm](many-crosswise-choices-give-a-false-alarm.md) | closed | [`Crosswise.ManyChoicesGiveNoFalseAlarm`](../../../tests/verify/restart_test.cpp) |
| [merge-forgets-a-broken-vehicle-that-was-interrupted](merge-forgets-a-broken-vehicle-that-was-interrupted.md): only finished vehicles reached the ledger | closed | [`test_a_breach_of_an_interrupted_shard_is_merged_and_not_flown_away`](../../../tests/system/checking/test_outside_signals.py) |
| [merge-still-forgets-a-failed-vehicle](merge-still-forgets-a-failed-vehicle.md): a killed vehicle's record was not judged | closed | [`test_a_breach_of_a_killed_vehicle_is_merged_and_not_flown_away`](../../../tests/system/checking/test_outside_signals.py) |
| [needless-removal-excuses-refusals](needless-removal-excuses-refusals.md) | closed | [`NeedlessRemoval.ExcusesNoRefusal`](../../../tests/verify/memory_test.cpp) |
| [old-disk-that-kept-nothing-is-taken-for-a-quorum](old-disk-that-kept-nothing-is-taken-for-a-quorum.md) | closed | [`test_an_old_disk_with_no_block_left_is_recorded_as_empty`](../../../tests/system/checking/test_rare_excuses.py) |
| [old-run-is-judged-by-new-rules](old-run-is-judged-by-new-rules.md) | closed | [`test_a_run_that_kept_its_own_releases_promises_passes_and_resumes`](../../../tests/system/checking/test_resumed_runs.py) |
| [one-kill-of-a-quiet-node-breaks-membership](one-kill-of-a-quiet-node-breaks-membership.md): a dead node's gates answered musters | closed | [`test_a_quiet_node_that_is_killed_is_removed_in_time`](../../../tests/system/checking/test_outside_signals.py) |
| [opposite-bus-offs-are-called-crosswise](opposite-bus-offs-are-called-crosswise.md) | closed | [`Removal.IsNotOwedOfNodesThatCannotSendOnOppositeBuses`](../../../tests/verify/excuses_test.cpp) |
| [passing-without-flying](passing-without-flying.md) | closed |  |
| [provoked-overhead-comes-off-the-spare-capacity](provoked-overhead-comes-off-the-spare-capacity.md) | closed | [`Refilling.OverheadBeyondThePublishedShareGivesARefillNoMoreTime`](../../../tests/verify/refill_test.cpp) |
| [retention-makes-the-bus-grow-in-memory](retention-makes-the-bus-grow-in-memory.md) | closed | [`BlockDigests.FindAChangeInTheSpanWhereTheLogBegins`](../../../tests/verify/block_digests_test.cpp) |
| [stored-misreadings-lost-their-aim](stored-misreadings-lost-their-aim.md) | closed | [`test_stored_misreadings.py`](../../../tests/system/hard_runs/test_stored_misreadings.py) |
| [two-retention-tests-lost-their-aim](two-retention-tests-lost-their-aim.md) | closed | [`test_a_loss_outlasts_the_retention_limit`](../../../tests/system/storage/test_keep.py) |
| [verdicts-of-resumed-runs](verdicts-of-resumed-runs.md): two sound runs were blamed, and a loss passed | closed | [`test_a_refill_has_time_for_what_the_disks_have_beyond_the_record`](../../../tests/system/storage/test_restored_backups.py) |
