# pool-still-passes-without-settings-read-at-start

**Found by** a tester, a model that did not write the code, in [an earlier fix](pool-passes-a-program-whose-settings-file-was-not-sent.md).

**How it showed.** A program still passed without its settings if they were in SQLite, or in a hidden or linked folder.

**Cause.** The decoys were empty, and the kernel reports no read of nothing. So only the closing of a file that was not open for writing counted. Those folders were passed over.

**Fix.** A decoy has one byte, and a read counts. Hidden and linked folders have decoys too, apart from `.git` and links that lead in a circle.

**Cost.** A block of the worker's disk for each decoy, during one start. A file that is only tested for, and never opened, is still not noticed.

**Test.** `test_pool_verdicts.py`: `test_settings_are_missed_wherever_they_lie_and_however_they_are_opened`. `test_files_that_a_program_only_writes_need_not_be_sent` is its control.
