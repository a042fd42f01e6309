# merge-replaces-another-fleets-summary

**Found by** a test of the fixes that keep stored data (a model that did not write the code).

**How merge-replaces-another-fleets-summary showed.** `merge --out` wrote its summary over that of another fleet, beside that fleet's runs.

**Cause.** Any folder made by a fleet or a campaign was accepted.

**Fix.** One with vehicles or ledgers of another job is refused. An earlier merge's folder is still written again.

**Cost.** None.

**Test.** `test_merge_keeps_the_summary_of_another_fleet`, in `tests/system/storage/test_kept_files.py`.
