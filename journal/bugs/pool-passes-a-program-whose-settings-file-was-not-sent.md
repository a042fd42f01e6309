# pool-passes-a-program-whose-settings-file-was-not-sent

**Found by** a tester, a model that did not write the code.

**How it showed.** A program that failed with its settings file passed on the pool, where it did without that file.

**Cause.** An unsent file was looked for only in the words of a failure.

**Fix.** While a worker first starts the programs, empty files stand in for those that stayed behind, and inotify shows whether one is read. The worker then refuses the job, and names the file.
Watching the submitter's own folder would also have caught an editor or a `tail`. Running one seed at home would miss a file that changes only other seeds.

**Cost.** The names of up to 2,000 unsent files travel. A program that reads an optional file at its start now needs `--send` for it.

**Still open.** A file that is first read after the vehicle's first millisecond. Decoys cannot stay during the runs, which would then read them as empty, and any `grep` on the worker would end the job.

**Test.** `test_pool_verdicts.py`: `test_a_program_that_starts_without_its_settings_has_not_passed`, and the known failure `test_a_program_that_later_does_without_a_file_has_not_passed`.
