# fleet-report-green-with-missing-vehicles

**Found by** a test of the connectors and file readers (a model that did not write the code).

**How fleet-report-green-with-missing-vehicles showed.** A fleet's page was green with vehicles missing, and showed an earlier fleet's runs.

**Cause.** It took whichever folders had a record.

**Fix.** The page names what the ledgers or the summary lack, and is then not green. A new fleet sets every earlier run aside before it starts.

**Cost.** None.

**Test.** `test_the_page_of_one_shard_names_the_other_vehicles`, in `tests/system/tools/test_unfinished_fleets.py`.
