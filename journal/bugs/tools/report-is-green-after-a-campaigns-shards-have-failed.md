# report-is-green-after-a-campaigns-shards-have-failed

**Found by** a tester, a model that did not write the code.

**How it showed.** A merged campaign's shards were run again, and failed. Until the next merge, `summary.json` and a fresh report still said that the programs had passed.

**Cause.** Only a campaign of one shard set the earlier summary aside.

**Fix.** Any shard that has work to do does so. It also removes an earlier `report.html`, and so does a resume.

**Cost.** None.

**Test.** `test_a_shard_that_runs_again_withdraws_the_merged_verdict`, `test_a_resume_withdraws_the_earlier_report`.
