# merge-refuses-campaign-shards-from-another-folder

**Found by** a tester of the operator's tools (a model), at 54b18277.

**How it showed.** Sound shards were "from another campaign" if their checkouts had different paths.

**Cause.** The plan has the vehicle's folder and the programs' paths, and was compared whole.

**Fix.** Those are left out of the comparison.

**Cost.** None.

**Test.** `test_merge_goes_by_the_programs_and_their_modules_and_not_by_their_folders`.
