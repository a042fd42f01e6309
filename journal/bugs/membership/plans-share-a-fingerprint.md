# plans-share-a-fingerprint

**Found by** a design review (a model that did not write the code).

**How it showed.** Two values of `disk_sync_ms` gave other control identifiers and one fingerprint.

**Cause.** The fingerprint hashed a hand-picked part of the plan.

**Fix.** It hashes every field, from the one list that also prints the plan. That list stops compiling when a field is added.

**Test.** `test_any_change_of_meaning_changes_the_fingerprint`.
