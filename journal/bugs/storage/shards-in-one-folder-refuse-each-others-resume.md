# shards-in-one-folder-refuse-each-others-resume

**Found by** a test of the fixes that keep stored data (a model that did not write the code).

**How shards-in-one-folder-refuse-each-others-resume showed.** With another duration, vehicle or build, each shard was refused because of the other's ledger.

**Cause.** A shard that starts its ledger afresh still held the others to its new options.

**Fix.** It accepts other ledgers of the same kind and shard count. Going by their locks was rejected: one that has just started holds its lock and its old header.

**Cost.** A mix is now refused by `merge`, and not as the shard starts.

**Test.** `test_shards_in_one_folder_resume_with_a_change`, in `tests/system/storage/test_kept_files.py`.
