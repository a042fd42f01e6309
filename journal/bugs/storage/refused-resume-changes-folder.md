# refused-resume-changes-folder

**Found by** a test of the operator's tools (a model that did not write the code).

**How refused-resume-changes-folder showed.** A refused resume had removed summary.json, and could have added the changed vehicle to the record.

**Cause.** The summary went, and the record was opened, before the programs, the address or the old record had been tried.

**Fix.** `admit` reads the record and the disks first. The summary goes, and the record is opened, only once every program has attached. A program that starts and never attaches still leaves its log.

**Cost.** A resume reads the record once more.

**Test.** `test_a_refused_run_changes_nothing`, in `tests/system/storage/test_stored_data.py`.
