# Run folders, records and disk files

| recurring cause | the invariant that it breaks | for example |
| --- | --- | --- |
| A folder was cleared before the command had been admitted, or because nothing in it was recognised. | A refused command changes nothing. What is replaced is set aside. | [refused-run-erases-the-earlier-run](refused-run-erases-the-earlier-run.md), [new-run-deletes-unknown-logs](new-run-deletes-unknown-logs.md) |
| A file of another run, or of another time, passed for this one's. | Each segment says whose it is, and is compared with the record before it is used. | [disk-of-another-run-is-replayed-as-final](disk-of-another-run-is-replayed-as-final.md), [backup-over-another-run-mixes-logs](backup-over-another-run-mixes-logs.md) |
| A resume judged the earlier part again, by new rules. | A part is judged by its own vehicle, and a breach is never withdrawn. | [resume-turns-a-broken-run-green](resume-turns-a-broken-run-green.md), [new-class-excuses-an-earlier-breach](new-class-excuses-an-earlier-breach.md) |
| The record and the disks were assumed to end together. | After a kill or a live copy, either may be ahead. | [time-goes-back-on-a-live-backup](time-goes-back-on-a-live-backup.md), [live-log-blames-retention](live-log-blames-retention.md) |
| A path, or an open descriptor, was taken for the file. | A write goes to the file that was locked, and counts only while that file is in place. | [moved-run-overwrites-the-next-runs-record](moved-run-overwrites-the-next-runs-record.md), [deleted-disk-still-counts-as-a-copy](deleted-disk-still-counts-as-a-copy.md) |

## Entries

| entry | status | test |
| --- | --- | --- |
| [K4](K4.md) | closed | [`test_a_bus_that_forgets_to_resume_costs_the_launchers_nothing`](../../../tests/system/storage/test_stored_data.py) |
| [K5](K5.md): the record loses its last moments when the bus process dies | no breach | [`Record.APowerLossTakesAtMostTheLastHalfSecond`](../../../tests/record/record_test.cpp) |
| [a-backup-and-its-original-share-their-marks](a-backup-and-its-original-share-their-marks.md) | closed | [`test_a_resume_refuses_a_disk_of_the_original`](../../../tests/system/storage/test_restored_backups.py) |
| [aborted-upgrade-disowns-its-disks](aborted-upgrade-disowns-its-disks.md) | closed | [`test_a_first_resume_that_never_began_leaves_an_older_releases_disks_its_own`](../../../tests/system/storage/test_swapped_disks.py) |
| [absent-rig-lets-a-resume-run-on-stale-disks](absent-rig-lets-a-resume-run-on-stale-disks.md) | closed | [`test_stale_disks_are_refused_while_a_rig_is_absent`](../../../tests/system/storage/test_resumed_disks.py) |
| [audit-of-old-disks-is-skipped](audit-of-old-disks-is-skipped.md) | closed | [`test_disks_that_were_gathered_too_early_vouch_for_no_rigs_segment`](../../../tests/system/storage/test_copied_segments.py) |
| [backup-of-a-killed-run-is-erased](backup-of-a-killed-run-is-erased.md) | closed | [`test_newer_segments_do_not_erase_the_backup_of_a_killed_run`](../../../tests/system/storage/test_swapped_disks.py) |
| [backup-over-another-run-mixes-logs](backup-over-another-run-mixes-logs.md) | closed | [`test_swapped_disks.py`](../../../tests/system/storage/test_swapped_disks.py) |
| [bus-resume-without-id-clears-disks](bus-resume-without-id-clears-disks.md) | closed | [`test_a_bus_resumes_without_its_id_file`](../../../tests/system/storage/test_stored_data.py) |
| [campaign-overwrites-a-fleets-verdict](campaign-overwrites-a-fleets-verdict.md) | closed | [`test_a_campaign_leaves_a_fleets_folder_alone`](../../../tests/system/storage/test_shared_folders.py) |
| [check-calls-a-live-backup-lost-under-retention](check-calls-a-live-backup-lost-under-retention.md) | closed | [`test_what_newer_disks_have_dropped_is_not_called_lost`](../../../tests/system/storage/test_live_backups.py) |
| [check-says-lost-before-gathering](check-says-lost-before-gathering.md) | closed | [`test_durability_is_judged_once_remote_disks_are_gathered`](../../../tests/system/storage/test_one_log.py) |
| [computer-kills-a-reader-of-its-lock-file](computer-kills-a-reader-of-its-lock-file.md) | closed | [`test_a_stranger_with_a_computers_own_lock_is_not_killed`](../../../tests/system/storage/test_moved_folders.py) |
| [copied-segment-of-another-run-replaces-accepted](copied-segment-of-another-run-replaces-accepted.md) | closed | [`test_copied_segments.py`](../../../tests/system/storage/test_copied_segments.py) |
| [ctrl-c-at-start-splits-the-earlier-runs](ctrl-c-at-start-splits-the-earlier-runs.md) | closed | [`test_a_move_that_is_killed_at_any_step_is_undone_by_the_next_command`](../../../tests/system/storage/test_moved_folders.py) |
| [deleted-disk-still-counts-as-a-copy](deleted-disk-still-counts-as-a-copy.md): a file without a name went on counting | closed | [`Files.OneThatIsDeletedReplacedOrCutFailsTheSyncAndIsWrittenAgain`](../../../tests/disk/damage_test.cpp) |
| [disk-of-another-run-is-replayed-as-final](disk-of-another-run-is-replayed-as-final.md) | closed | [`test_a_resume_refuses_a_disk_of_another_run`](../../../tests/system/storage/test_one_log.py) |
| [disk-stays-unwritten-after-the-locks-return](disk-stays-unwritten-after-the-locks-return.md) | closed | [`test_it_writes_again_once_the_locks_return_unless_another_has`](../../../tests/system/storage/test_moved_folders.py) |
| [disk-swapped-under-a-running-computer](disk-swapped-under-a-running-computer.md) | closed | [`test_a_running_computer_does_not_use_a_disk_that_is_put_in_its_place`](../../../tests/system/storage/test_swapped_disks.py) |
| [documented-gathering-overwrites-fresh-disks](documented-gathering-overwrites-fresh-disks.md) | closed | [`test_the_manuals_spreading_and_gathering_keep_the_fresh_disks`](../../../tests/system/storage/test_resumed_disks.py) |
| [empty-record-blocks-a-fleets-resume](empty-record-blocks-a-fleets-resume.md) | closed | [`test_a_vehicle_that_was_killed_as_it_began_starts_afresh`](../../../tests/system/storage/test_kept_files.py) |
| [failed-set-aside-splits-the-run](failed-set-aside-splits-the-run.md) | closed | [`test_a_run_whose_disks_are_mounted_is_set_aside_and_the_mounts_stay`](../../../tests/system/storage/test_shared_folders.py) |
| [first-volume-of-another-run-is-read](first-volume-of-another-run-is-read.md) | closed | [`test_another_runs_volume_is_not_taken_back`](../../../tests/system/storage/test_live_backups.py) |
| [fleet-resume-deletes-vehicles](fleet-resume-deletes-vehicles.md) | closed | [`test_a_refused_resume_of_a_fleet_changes_nothing`](../../../tests/system/storage/test_stored_data.py) |
| [fleet-resume-refuses-changed-vehicle](fleet-resume-refuses-changed-vehicle.md) | closed | [`test_a_fleet_carries_a_changed_vehicle_over`](../../../tests/system/storage/test_stored_data.py) |
| [forgotten-resume-deletes-a-sensor-rigs-logs](forgotten-resume-deletes-a-sensor-rigs-logs.md) | closed | [`test_a_forgotten_resume_keeps_the_logs_of_a_rig_without_a_computer`](../../../tests/system/storage/test_kept_files.py) |
| [full-disk-damages-the-record](full-disk-damages-the-record.md) | closed | [`FullDisk.LeavesARecordThatCanBeReadEvenIfRoomComesBackBeforeItIsClosed`](../../../tests/record/full_disk_test.cpp) |
| [gathering-brings-outdated-disks](gathering-brings-outdated-disks.md) | closed | [`test_disks_that_were_gathered_too_early_are_not_resumed`](../../../tests/system/storage/test_moved_disks.py) |
| [hand-replaced-disk-is-recorded-as-kept](hand-replaced-disk-is-recorded-as-kept.md) | closed | [`test_a_disk_that_was_replaced_by_hand_is_recorded_as_empty`](../../../tests/system/storage/test_lost_disks.py) |
| [interrupted-campaign-deletes-its-baseline](interrupted-campaign-deletes-its-baseline.md) | closed | [`test_a_campaign_that_ends_early_keeps_its_folders_summary_as_a_baseline`](../../../tests/system/storage/test_moved_folders.py) |
| [k6-message-is-taken-for-the-end-mark](k6-message-is-taken-for-the-end-mark.md): K6, a payload that ends like the end mark | closed | [`Files.AMessageThatEndsLikeTheEndMarkIsKept`](../../../tests/disk/damage_test.cpp) |
| [killed-copys-disk-passes-for-own](killed-copys-disk-passes-for-own.md) | closed | [`test_a_disk_of_a_copy_that_was_killed_is_refused`](../../../tests/system/storage/test_resumed_disks.py) |
| [killed-run-of-0.4.0-is-called-lost](killed-run-of-0.4.0-is-called-lost.md) | closed | [`test_an_older_releases_killed_run_is_not_called_lost_before_it_is_gathered`](../../../tests/system/storage/test_odd_folders.py) |
| [killed-start-blocks-fleet-resume](killed-start-blocks-fleet-resume.md) | closed | [`test_a_fleet_resumes_beside_a_vehicle_that_was_killed_as_it_began_its_record`](../../../tests/system/storage/test_shared_folders.py) |
| [last-segment-number-overwrites-the-first](last-segment-number-overwrites-the-first.md): the segment number wrapped | closed |  |
| [launcher-without-computer-keeps-no-logs](launcher-without-computer-keeps-no-logs.md) | closed | [`test_a_launcher_without_a_computer_keeps_its_logs`](../../../tests/system/storage/test_stored_data.py) |
| [live-backup-under-retention-loses-a-last-message-and-resumes](live-backup-under-retention-loses-a-last-message-and-resumes.md) | closed | [`test_a_copy_that_missed_a_log_file_is_refused_before_anything_changes`](../../../tests/system/storage/test_restored_backups.py) |
| [live-copy-of-a-long-run-is-damaged](live-copy-of-a-long-run-is-damaged.md) | closed | [`test_volumes_that_a_copy_missed_are_a_gap`](../../../tests/system/storage/test_live_backups.py) |
| [live-log-blames-retention](live-log-blames-retention.md) | closed | [`test_live_log.py`](../../../tests/system/storage/test_live_log.py) |
| [local-resume-runs-on-stale-disks](local-resume-runs-on-stale-disks.md) | closed | [`test_local_disks_that_were_copied_before_the_record_are_refused`](../../../tests/system/storage/test_resumed_disks.py) |
| [log-is-silent-about-a-gap-under-retention](log-is-silent-about-a-gap-under-retention.md) | closed | [`test_log_names_the_gap_after_a_stale_disk_under_a_retention_limit`](../../../tests/system/storage/test_odd_folders.py) |
| [log-passes-disks-of-another-run](log-passes-disks-of-another-run.md) | closed | [`test_log_fails_on_the_disks_of_another_run`](../../../tests/system/storage/test_one_log.py) |
| [log-passes-lost-messages-beside-a-damaged-record](log-passes-lost-messages-beside-a-damaged-record.md) | closed | [`test_log_does_not_pass_beside_a_damaged_record`](../../../tests/system/storage/test_passing_trouble.py) |
| [long-retention-stalls-every-restarted-computer](long-retention-stalls-every-restarted-computer.md) | closed | [`LongLog.FindsItsRetentionLimitWithoutReadingThem`](../../../tests/disk/catalogue_test.cpp) |
| [lost-accepts-age-out](lost-accepts-age-out.md) | closed | [`test_a_loss_outlasts_the_retention_limit`](../../../tests/system/storage/test_keep.py) |
| [lost-disk-is-kept-without-a-restart](lost-disk-is-kept-without-a-restart.md) | closed | [`test_lost_disks.py`](../../../tests/system/storage/test_lost_disks.py) |
| [merge-passes-a-shard-that-never-resumed](merge-passes-a-shard-that-never-resumed.md) | closed | [`test_shards_in_one_folder_resume_with_a_change`](../../../tests/system/storage/test_kept_files.py) |
| [merge-prefers-the-first-ledger](merge-prefers-the-first-ledger.md) | closed | [`test_merge_does_not_choose_between_two_results_of_a_vehicle`](../../../tests/system/storage/test_shared_folders.py) |
| [merge-replaces-another-fleets-summary](merge-replaces-another-fleets-summary.md) | closed | [`test_merge_keeps_the_summary_of_another_fleet`](../../../tests/system/storage/test_kept_files.py) |
| [moved-run-overwrites-the-next-runs-record](moved-run-overwrites-the-next-runs-record.md) | closed | [`test_a_held_run_whose_folder_is_gone_leaves_the_next_one_alone`](../../../tests/system/storage/test_moved_folders.py) |
| [new-class-excuses-an-earlier-breach](new-class-excuses-an-earlier-breach.md) | closed | [`test_a_more_urgent_class_does_not_lengthen_the_graces_of_earlier_parts`](../../../tests/system/storage/test_resumed_verdicts.py) |
| [new-run-deletes-unknown-logs](new-run-deletes-unknown-logs.md) | closed | [`test_a_new_run_sets_aside_what_it_does_not_recognise`](../../../tests/system/storage/test_moved_folders.py) |
| [new-stream-renumbers-a-firmwares-state](new-stream-renumbers-a-firmwares-state.md) | closed | [`test_firmware_gets_no_tables_that_a_new_stream_would_renumber`](../../../tests/system/state/test_state_programs.py) |
| [newest-segment-is-never-scrubbed](newest-segment-is-never-scrubbed.md): damage in the tail was never found | closed | [`Scrub.FindsDamageInTheNewestSegment`](../../../tests/disk/damage_test.cpp) |
| [no-directory-sync-names-no-cause](no-directory-sync-names-no-cause.md) | closed | [`test_a_file_system_that_cannot_keep_a_log_is_refused_by_name`](../../../tests/system/storage/test_moved_folders.py) |
| [odd-folders-get-wrong-verdicts](odd-folders-get-wrong-verdicts.md) | closed | [`test_odd_folders.py`](../../../tests/system/storage/test_odd_folders.py) |
| [older-record-relabels-accepted-messages](older-record-relabels-accepted-messages.md) | closed | [`test_a_record_that_is_older_than_its_disks_is_not_resumed`](../../../tests/system/storage/test_one_log.py) |
| [one-failed-read-makes-final-replays-differ](one-failed-read-makes-final-replays-differ.md): a disk that could not be read said that it held nothing | closed | [`ReadErrors.ABadSectorCostsOnlyItsBlocksAndOnlyWhileItLasts`](../../../tests/disk/damage_test.cpp) |
| [one-failed-read-of-a-label-disowns-a-sound-disk](one-failed-read-of-a-label-disowns-a-sound-disk.md) | closed | [`ReopenedDisk.NoBlockIsWrittenWhileItsLabelCannotBeRead`](../../../tests/disk/file_medium_test.cpp) |
| [output-option-overwrites-the-record](output-option-overwrites-the-record.md) | closed | [`test_no_output_overwrites_an_input_a_record_or_a_disk`](../../../tests/system/storage/test_stored_data.py) |
| [output-still-overwrites-the-vehicle-file](output-still-overwrites-the-vehicle-file.md) | closed | [`test_no_reader_overwrites_the_vehicle_from_another_folder`](../../../tests/system/storage/test_kept_files.py) |
| [part-without-computers-disowns-the-disks](part-without-computers-disowns-the-disks.md) | closed | [`test_a_part_without_computers_disowns_no_disk`](../../../tests/system/storage/test_moved_disks.py) |
| [passing-read-errors-are-called-lost-under-retention](passing-read-errors-are-called-lost-under-retention.md) | closed | [`test_read_errors_that_pass_are_no_loss_under_a_retention_limit`](../../../tests/system/storage/test_passing_trouble.py) |
| [refused-fleet-resume-erases-the-verdicts](refused-fleet-resume-erases-the-verdicts.md) | closed | [`test_a_fleet_whose_program_never_attaches_keeps_its_verdicts`](../../../tests/system/storage/test_kept_files.py) |
| [refused-resume-changes-folder](refused-resume-changes-folder.md) | closed | [`test_a_refused_run_changes_nothing`](../../../tests/system/storage/test_stored_data.py) |
| [refused-resume-deletes-the-junit-target](refused-resume-deletes-the-junit-target.md) | closed | [`test_a_refused_resume_keeps_a_file_that_is_not_junit`](../../../tests/system/storage/test_kept_files.py) |
| [refused-run-deletes-the-earlier-link](refused-run-deletes-the-earlier-link.md) | closed | [`test_earlier_may_lead_to_another_volume`](../../../tests/system/storage/test_moved_folders.py) |
| [refused-run-erases-the-earlier-run](refused-run-erases-the-earlier-run.md) | closed | [`test_a_refused_run_changes_nothing`](../../../tests/system/storage/test_stored_data.py) |
| [replaced-disks-on-rigs-are-never-judged](replaced-disks-on-rigs-are-never-judged.md) | closed | [`test_disks_that_were_replaced_by_hand_on_a_rig_are_judged`](../../../tests/system/storage/test_swapped_disks.py) |
| [replay-of-an-upgraded-run-not-inexact](replay-of-an-upgraded-run-not-inexact.md) | closed | [`test_the_replay_of_a_run_that_another_release_began_is_inexact`](../../../tests/system/storage/test_resumed_verdicts.py) |
| [report-of-a-live-run-calls-retention-a-loss](report-of-a-live-run-calls-retention-a-loss.md) | closed | [`test_a_report_calls_nothing_lost_that_is_dropped_as_it_reads`](../../../tests/system/storage/test_live_log.py) |
| [restore-over-the-folder-relabels-messages](restore-over-the-folder-relabels-messages.md) | closed | [`test_a_backup_that_is_unpacked_over_the_folder_is_not_resumed`](../../../tests/system/storage/test_swapped_disks.py) |
| [resume-deletes-volumes-that-were-put-back](resume-deletes-volumes-that-were-put-back.md) | closed | [`test_volumes_that_are_put_back_after_a_resume_are_read_and_kept`](../../../tests/system/storage/test_live_backups.py) |
| [resume-erases-a-breach](resume-erases-a-breach.md) | closed | [`test_resumed_verdicts.py`](../../../tests/system/storage/test_resumed_verdicts.py) |
| [resume-moves-a-streams-numbers](resume-moves-a-streams-numbers.md) | closed | [`test_stream_numbers.py`](../../../tests/system/ground/test_stream_numbers.py) |
| [resume-needs-a-hidden-file](resume-needs-a-hidden-file.md) | closed | [`test_a_copy_without_hidden_files_serves`](../../../tests/system/storage/test_moved_folders.py) |
| [resume-past-64-classes-ruins-record](resume-past-64-classes-ruins-record.md) | closed | [`test_a_resume_past_the_limit_on_classes_is_refused`](../../../tests/system/storage/test_stored_data.py) |
| [resume-runs-on-a-later-version-disk](resume-runs-on-a-later-version-disk.md) | closed | [`test_a_resume_on_a_disk_of_a_later_version_changes_nothing`](../../../tests/system/storage/test_stored_data.py) |
| [resume-turns-a-broken-run-green](resume-turns-a-broken-run-green.md) | closed | [`test_a_resume_does_not_excuse_an_unknown_in_the_last_instant_of_a_part`](../../../tests/system/storage/test_resumed_verdicts.py) |
| [resume-without-some-streams-breaks-the-earlier-part](resume-without-some-streams-breaks-the-earlier-part.md) | closed | [`test_a_refill_is_judged_by_the_overhead_of_its_own_plan`](../../../tests/system/storage/test_earlier_verdicts.py) |
| [resumed-live-backup-breaks-timeliness](resumed-live-backup-breaks-timeliness.md) | closed | [`test_disks_that_were_copied_one_after_another_resume_without_a_breach`](../../../tests/system/storage/test_live_backups.py) |
| [rig-is-turned-away-with-its-own-disk](rig-is-turned-away-with-its-own-disk.md) | closed | [`test_a_rig_comes_back_with_a_disk_that_was_marked_as_its_computer_ended`](../../../tests/system/storage/test_swapped_disks.py) |
| [rig-takes-a-segment-of-0.6.0-from-another-run](rig-takes-a-segment-of-0.6.0-from-another-run.md) | closed | [`test_a_rigs_segment_of_another_run_is_refused_although_its_label_lists_no_blocks`](../../../tests/system/storage/test_copied_segments.py) |
| [scrub-never-returns-to-most-segments](scrub-never-returns-to-most-segments.md): the scrub went round a few segments only | closed | [`Scrub.ComesBackToEverySegmentOfALogThatKeepsGrowing`](../../../tests/disk/damage_test.cpp) |
| [set-aside-fails-across-file-systems](set-aside-fails-across-file-systems.md) | closed | [`test_earlier_may_lead_to_another_volume`](../../../tests/system/storage/test_moved_folders.py) |
| [setting-aside-breaks-relative-links](setting-aside-breaks-relative-links.md) | closed | [`test_a_run_that_is_set_aside_keeps_its_linked_disks`](../../../tests/system/storage/test_kept_files.py) |
| [shards-in-one-folder-refuse-each-others-resume](shards-in-one-folder-refuse-each-others-resume.md) | closed | [`test_shards_in_one_folder_resume_with_a_change`](../../../tests/system/storage/test_kept_files.py) |
| [spread-resume-ignores-local-disks](spread-resume-ignores-local-disks.md) | closed | [`test_a_local_run_is_spread_only_with_its_disks`](../../../tests/system/storage/test_stored_data.py) |
| [spread-resume-on-older-record-disowns-every-disk](spread-resume-on-older-record-disowns-every-disk.md) | closed | [`test_a_spread_run_is_not_resumed_on_an_older_record`](../../../tests/system/storage/test_resumed_disks.py) |
| [time-goes-back-on-a-live-backup](time-goes-back-on-a-live-backup.md) | closed | [`date_test.cpp`](../../../tests/disk/date_test.cpp) |
| [torn-first-sync-makes-a-blank-disk-commissioned](torn-first-sync-makes-a-blank-disk-commissioned.md) | closed | [`Date.DoesNotCommissionADiskWhoseFirstSyncIsTornAtAnyByte`](../../../tests/disk/date_test.cpp) |
| [unmarked-disk-of-a-copy-joins-the-log](unmarked-disk-of-a-copy-joins-the-log.md) | closed | [`test_an_unmarked_disk_of_a_copy_is_refused`](../../../tests/system/storage/test_resumed_disks.py) |
| [unmarked-disk-of-a-longer-run-wipes-the-log](unmarked-disk-of-a-longer-run-wipes-the-log.md) | closed | [`test_an_unmarked_disk_that_begins_past_the_records_end_is_refused`](../../../tests/system/storage/test_moved_disks.py) |
| [unmarked-disks-on-rigs-pass-unseen](unmarked-disks-on-rigs-pass-unseen.md) | closed | [`test_a_rigs_unmarked_disks_are_held_against_the_record`](../../../tests/system/storage/test_moved_disks.py) |
| [unreadable-disk-counts-as-a-whole-copy](unreadable-disk-counts-as-a-whole-copy.md) | closed | [`Scrub.ADiskThatGivesNothingBackFailsItsSyncs`](../../../tests/disk/damage_test.cpp) |
| [unreadable-disks-are-lost-for-good](unreadable-disks-are-lost-for-good.md) | closed | [`test_disks_that_cannot_be_read_as_a_run_ends_are_not_called_lost_for_good`](../../../tests/system/storage/test_passing_trouble.py) |
| [upgrade-cannot-resume-a-slow-bus](upgrade-cannot-resume-a-slow-bus.md) | closed | [`test_resumed_bound.py`](../../../tests/system/storage/test_resumed_bound.py) |
| [used-disk-swapped-in-mid-run](used-disk-swapped-in-mid-run.md) | closed | [`test_swapped_disks.py`](../../../tests/system/storage/test_swapped_disks.py) |
| [whole-copy-check-refuses-sound-runs](whole-copy-check-refuses-sound-runs.md) | closed | [`test_a_killed_run_with_a_rotten_block_resumes_and_tells_of_it`](../../../tests/system/storage/test_restored_backups.py) |
