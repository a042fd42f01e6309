# refused-fleet-resume-erases-the-verdicts

**Found by** a test of the fixes that keep stored data (a model that did not write the code).

**How refused-fleet-resume-erases-the-verdicts showed.** A resume whose program never attached removed every summary and the page.

**Cause.** They are withdrawn before any vehicle starts, so that none passes for a new result.

**Fix.** They and the ledgers are kept in memory, and put back if no record has changed.

**Cost.** That memory. A fleet that is killed in between still has to be checked again.

**Test.** `test_a_fleet_whose_program_never_attaches_keeps_its_verdicts`, in `tests/system/storage/test_kept_files.py`.
