# fleet-shard-passes-untested-program

**Found by** a test of the operator's tools (a model that did not write the code).

**How fleet-shard-passes-untested-program showed.** A shard reported an earlier pass for a program that had been edited, and `merge` mixed such shards.

**Cause.** A fleet's identity had neither the programs nor the pacing, and its ledger was always resumed.

**Fix.** It has both. With programs or `--resume`, the ledger starts afresh. A shard says how many vehicles it skips.

**Cost.** A shard with programs runs all its vehicles again.

**Test.** `test_a_shard_runs_a_changed_program_again`, in `tests/system/tools/test_unfinished_fleets.py`.
