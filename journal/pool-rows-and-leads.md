# What became of the admitted bugs of the pool, stored runs and the checker

A developer, a model, went through each row that release 0.6.0 admitted, and each of the testers' leads on the pool. K23, socketcand, is not covered here.

## The pool and stored runs

| row | ruling | test |
| --- | --- | --- |
| K16: a program does without an unsent file | Fixed by decoys for the nearest files, and [by a seccomp filter](bugs/pool/pool-passes-a-program-without-a-distant-file.md) for the rest. Some corners are open. | `test_a_program_that_later_does_without_a_file_has_not_passed`, `test_pool_lookups.py` |
| K24: `watch` has no password | No breach. It listens on 127.0.0.1 unless told otherwise, and only reads. A password would be a feature. | `test_watching_changes_no_history_and_no_file`, `test_it_refuses_what_is_no_run_and_requests_that_are_not_the_pages` |
| K25: the token runs any program, and a short one can be guessed | No breach. Running the holder's programs is what a pool is for, and its promises assume a long token. A sandbox would be a feature. | `test_only_the_token_opens_a_port_and_no_other_port_is_open`, `test_no_program_is_given_the_token` |
| K36: a history does not show how its parts ended | Fixed for parts that this release writes. | `test_a_history_shows_how_its_parts_ended` |
| K36: a disk that is put back is `kept` | [Fixed](bugs/storage/hand-replaced-disk-is-recorded-as-kept.md). | `test_passing_trouble.py` |
| K43: slow elections | Fixed. | `test_a_server_that_has_stood_for_election_is_held_back` |
| K76: a missing file is blamed on the program | Fixed as far as K16 is, and for sent files that a worker loses. | `test_a_vehicle_that_misses_a_file_which_was_not_sent_is_not_blamed`, `test_a_file_that_a_worker_loses_during_a_job_fails_no_seed` |
| K76: a failure is shrunk on one core | No breach: it costs only time. | `test_failures_are_shrunk_while_seeds_are_still_running` |
| K77: a shutdown's SIGTERM | Fixed. | `test_a_program_that_exits_when_it_is_told_to_is_replayed` |
| K77: another processor computes otherwise | No breach: the vehicle is `LOST`, and never passed. | `test_a_vehicle_that_cannot_be_replayed_is_lost_and_has_not_passed` |
| K77: leases beside hundreds of vehicles | Ruled out by one trial: 200 paced vehicles of two nodes flew 30 s on two workers, and each kept its first owner. A lapsed lease costs no flight and no try. An earlier trial of 256 vehicles on four shared cores had not flown 40 s after 200 s, probably for want of cores. | `test_tasks_that_go_round_beside_their_flights_use_up_no_tries` |
| K78: a dead bus hides a failure; a kill splits a run | Fixed. | `test_status_and_merge_name_the_failure_of_a_vehicle_whose_bus_died`, `test_a_move_that_is_killed_at_any_step_is_undone_by_the_next_command` |
| Lead: expiry drops notes and results | Fixed. | `test_nothing_of_a_flying_job_expires_and_its_worker_posts_it_again` |
| Lead: each folder on a dead worker blocks for 15 s | Fixed: all are asked for at once. No test times it. | `test_the_flight_of_a_lost_vehicle_is_kept_for_when_its_machine_returns` |
| Lead: silent cuts between servers | Ruled out. | `test_a_task_that_was_on_a_failed_server_runs_elsewhere_and_counts_once` |
| Lead: a server with a new name | Fixed. | `test_a_server_with_a_new_name_takes_the_place_of_the_old_one` |
| Lead: a wrong clock | Ruled out for Kestrel's processes. Certificates and streams have no dates to expire. The engine's own clock cannot be moved by a preload, and is untried. | `test_a_flight_ends_although_its_workers_clock_is_set_back` |
| Lead: jobs of 1 GiB | One of 1,020 MiB passed when an earlier developer tried it. | none, for its size |
| Leads: a worker's `injections.jsonl` is deleted; a damaged flight stays on the shelf | Both were real, and are [fixed](bugs/pool/pool-passes-a-vehicle-whose-injections-were-deleted.md). | `test_pool_records.py` |
| Leads: stale gathered disks, and computers that are started by hand, pass the audit of old disks | Both were real, and are [fixed](bugs/storage/audit-of-old-disks-is-skipped.md). | `test_copied_segments.py` |
| Lead: servers stay `catching up` | [Mostly fixed](bugs/pool/pool-servers-stay-catching-up.md). One of the last 38 rounds of random faults had not ended when we stopped. | `test_a_server_that_alone_has_kept_its_disk_joins_the_others_again` |

## The checker and `decode`

| row | ruling | test |
| --- | --- | --- |
| K17: a false alarm stays | Fixed. | `test_disks_that_cannot_be_read_as_a_run_ends_are_not_called_lost_for_good` |
| K35: a stale shard | Fixed. | `test_merge_refuses_a_shard_of_new_vehicles_that_is_behind` |
| K18: a babbler's removal has no time limit | No breach. Membership times only crashes, pauses, cuts and bus-offs. | none |
| K18: fetches | [Fixed later](bugs/checking/checker-does-not-judge-fetches.md), in the main. | `test_the_checker_judges_what_was_fetched` |
| K18: what disks dropped just before a kill | Open. The entries are gone, and so is the part of the record with their sum. | expected to fail: `test_a_wrong_entry_that_was_dropped_after_the_record_broke_off_is_found` |
| K37: 16 sets of choices | [Fixed later](bugs/checking/many-crosswise-choices-give-a-false-alarm.md), for all known inputs. | `Crosswise.ManyChoicesGiveNoFalseAlarm` |
| A resumed live backup is excused | Fixed by another developer: Timeliness is then `not judged`. | `test_disks_that_were_copied_one_after_another_resume_without_a_breach` |
| K20: an export without its votes; a sender's pause | Open. A listener hears the same as from computers that pause, or from a sender that is slow. | expected to fail: `test_an_export_that_lacks_whole_rounds_of_vouches_has_no_late_message`, `test_a_capture_is_not_blamed_for_a_senders_pause` |
| K73: unrelated clocks | Without a shared frame nothing gives their offset. The remark [now says so](bugs/tools/decode-invents-a-clock-skew.md). | `test_unrelated_clocks_that_share_no_frame_are_not_set_back` |
| `Outline::drop` leaves gaps | Ruled out. | `Outline.HasJustTheDroppedVolumesAsGapsInWhateverOrderTheyGo` |
| `decode` exits with 2 after a resume with a changed vehicle | No breach. Only the record has the streams' places, and the message says to give the folder. | `test_a_changed_resume_is_decoded_by_its_folder` |
| passing-read-errors-are-called-lost-under-retention | Left as it is, by reading alone. If no disk can read an entry as the limit passes it, nothing shows that it could ever have been read again. To pass that would be a new excuse. | none |

## The designs for K16

The last was built, beside the decoys, with a little of the first.

- **More decoys,** for the folders above the job's. Any number of them has an edge, and none can stand at an absolute path, since that is the worker's own.
- **A link for each folder that was not listed,** whose time of access shows that a program went through it. That needs a mount that records such times, does not say which file was wanted, and would refuse programs that only write there.
- **One short run on the submitter, compared with the worker's.** It would also notice variables and libraries, but only what shows within that run.
- **Noting every lookup that fails,** by a seccomp filter, and asking the submitter whether it has those files. That alone covers every path, and would replace the decoys. A failure could then be shown only after the submitter has answered, and the filter can make a user's `open` return EINTR.
