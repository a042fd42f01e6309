# interrupted-campaign-deletes-its-baseline

**Found by** a tester (a model), at eebc6c1a.

**How it showed.** After Ctrl-C, `campaign --baseline X --out X` had no baseline left.

**Cause.** A campaign deleted the last summary as it began, so that no gate would read it.

**Fix.** It is renamed, with or without `--baseline`, and deleted once a whole new one is written. `--baseline` falls back on it.

**Cost.** None.

**Test.** `test_a_campaign_that_ends_early_keeps_its_folders_summary_as_a_baseline`.
