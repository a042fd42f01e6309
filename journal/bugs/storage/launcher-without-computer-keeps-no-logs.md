# launcher-without-computer-keeps-no-logs

**Found by** a test of the operator's tools (a model that did not write the code).

**How launcher-without-computer-keeps-no-logs showed.** `kestrel node --dir` kept no logs unless it ran a computer.

**Cause.** The folder was used only for disks.

**Fix.** It is claimed and used whenever it is given.

**Cost.** None.

**Test.** `test_a_launcher_without_a_computer_keeps_its_logs`, in `tests/system/storage/test_stored_data.py`.
