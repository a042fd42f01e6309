# pool-passes-a-program-whose-settings-file-was-not-sent

**Found by** a tester, a model that did not write the code.

**How it showed.** A program that failed with its settings file passed on the pool, where it did without that file.

**Cause.** An unsent file was looked for only in the words of a failure.

**Fix.** While a worker first starts the programs, empty files stand in for those that stayed behind, and inotify shows whether one is read. The worker then refuses the job, and names the file.
Watching the submitter's own folder would also have caught an editor or a `tail`. Running one seed at home would miss a file that changes only other seeds.

**Cost.** The names of up to 2,000 unsent files travel. A program that reads an optional file at its start now needs `--send` for it.

**Later reads, and files that a worker loses.** We first held that decoys could not stay, since runs would read them as blank, and any `grep` would end the job. A result that is thrown away does no harm, though, and a repeat tells a program from a stranger.
So decoys stay, and a runner asks its worker before it reports anything. A decoy that is read, or a sent file that has gone, has every task under way run again. If it happens again in the same task, the programs do it.
One more decoy lies where no program looks. If that is read too, as by a backup, that second's reads are ignored. A program that only tests for a file now finds it, as it would at home.
Dangling links would act more like missing files, but only their access times show a lookup, and `noatime` hides those. This costs an inotify watch for each decoy, two `stat`s of each sent file for each task, and one repeat.

A file outside the job's folders, or past the nearest 2,000, has no decoy. [A later fix](pool-passes-a-program-without-a-distant-file.md) covers those.

**Test.** `test_a_program_that_starts_without_its_settings_has_not_passed`, `test_a_program_that_later_does_without_a_file_has_not_passed`, `test_a_program_finds_the_files_that_it_only_tests_for`, `test_a_file_that_a_worker_loses_during_a_job_fails_no_seed`,
`test_no_vehicle_is_blamed_for_what_a_stranger_does_to_its_files`, and `test_a_program_that_does_without_a_distant_file_has_not_passed`.
