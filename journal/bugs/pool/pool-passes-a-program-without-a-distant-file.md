# pool-passes-a-program-without-a-distant-file

**Found by** the audit of what the docs admit, as K16 and K76. It is what [the decoys](pool-passes-a-program-whose-settings-file-was-not-sent.md) left open.

**How it showed.** A program that read `../site/gauge.ini` if it was there failed on one machine, and passed on a pool. One that failed for want of it, without naming it, was blamed.

**Cause.** Only the nearest 2,000 files had decoys, and nothing heard of a lookup elsewhere.

**Fix.** A runner with programs puts itself under a seccomp filter, which needs no privilege, and gives the listener to its worker. That looks up each path first, notes those that are missing and the folders
that are listed, and lets the call go on (`pool/lookups`). The notes go home with each result, and the submitter sees whether it has any of them (`pool/sought`). A program's failure is excused only by what was missed before it.

**What ordinary programs needed.**

- Python finds modules by listing a folder, so `sys.path.insert(0, "..")` fails no lookup. The folders above the job's therefore have decoys too, and every folder that was seen exists on the worker.
- A file that came after the job was submitted does not count. Otherwise a file that is used as a switch ends a fleet.
- The loader, the C library, Python and the search of the PATH miss hundreds of paths that another machine may have.
- `Path("log").resolve()` looks for a file that is only to be written, and the submitter has it from its own start of the programs. The test of an ordinary program showed that. We first forgave a miss only if the file was then
  appended to, so as to catch a program that writes its defaults when it finds no settings. That did not last: see below.

**Rejected.** A preloaded library misses static programs and the C library's own calls. A tracer has no trouble with signals, but the bus traces paused nodes itself, and reads their states. To drop the decoys
would refuse every program that tests for a nearby file before it writes it, and would leave a worker unable to refuse a job while the submitter is away.

**Cost.** Each lookup waits for a thread of the worker. Programs gain no rights from setuid files.
Up to 500 more names travel. Jobs without programs have no filter.

**A tester of the fix** (a model) found five faults, four of them new with it. Where we could not tell an input from an output, we have gone back to passing, as before the fix.

- pool-fails-a-shell-script-with-a-background-job: dash catches SIGCHLD without `SA_RESTART`, so `[ -f x ]` was false whenever a job ended meanwhile. We had thought that such handlers were rare.
  The worker now adds the flag to handlers of that one signal. For the others it would keep an alarm from ending a read. `test_a_shells_background_jobs_spoil_none_of_its_lookups`.
- pool-refuses-a-program-for-its-own-output-file: the command's own start of the programs made the output that the worker had missed. To forgive only what that start had written left later outputs refused.
  Now any file that the programs make is forgiven. `test_a_programs_distant_outputs_need_not_be_sent`.
- pool-passes-a-program-whose-distant-file-is-saved-in-flight: an editor's save made the file look new. Age now counts only for absolute paths and listed folders.
  `test_a_distant_file_is_missed_although_it_is_edited_during_the_flight`, whose case `rm` is expected to fail. To judge each miss as it happens would narrow that, but only while a command follows the fleet.
- pool-loses-a-fleet-for-a-new-file-after-its-command-is-run-again: the first command's time now stays on the servers. If they lose their disks, a later one takes its place. `test_a_command_that_is_run_again_does_not_count_later_files`.
- pool-refuses-python-that-imports-from-a-crowded-parent: listings of the job's own folders, and of those above, are left to the decoys. `test_python_may_import_from_a_crowded_folder_above`.

A second tester (a model) tried these five changes, and found three more faults. Their tests are in `test_pool_lookup_gaps.py`.

- pool-passes-a-program-that-finds-its-file-by-realpath: the C library's `realpath` uses only `readlink`, which the filter let pass. It is now heard.
- pool-refuses-a-program-that-lists-its-own-outputs is open, and new with the fix. What the command's own start of the programs wrote counts as an input.
- pool-hangs-a-program-whose-wait-ends-by-sigchld is open, and is the price of the added flag. Without that, every shell script with a background job was at risk.

**Still open.** A program that writes defaults in place of its distant settings passes (`test_a_program_that_writes_defaults_for_its_distant_settings_has_not_passed`). A distant file that comes during a flight, after the program
has missed it by a relative path, loses the vehicle. A signal whose handler lacks `SA_RESTART` makes a waiting lookup fail with EINTR. That is new, and Python retries an `open` but not a `stat`. `SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV` covers only
a part of the wait. We kept the fix, since the old bug needed only a settings file. And a listing of the job's own folders is not judged, since Python lists it anyway, so files past the last decoy go unnoticed there.
Not tried: 32-bit programs, io_uring, names that are not UTF-8, and kernels that forbid a worker to read its descendants' memory. For those only the decoys work.

**Test.** `test_a_distant_file_is_missed_however_a_program_looks_for_it`, `test_a_program_that_fails_for_want_of_a_distant_file_is_not_blamed` and the rest of `test_pool_lookups.py`.
Expected to fail: `test_a_programs_own_signal_handler_spoils_no_lookup`, `test_a_program_that_lists_a_crowded_folder_of_its_own_has_not_passed`.
