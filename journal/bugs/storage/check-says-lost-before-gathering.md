# check-says-lost-before-gathering

**Found by** a test of the operator's tools (a model that did not write the code).

**How check-says-lost-before-gathering showed.** `check` called Durability broken until a spread run's disks were gathered.

**Cause.** Only the bus knew that they were remote.

**Fix.** The record says which are. The bus, `check` and `report` share one rule: Durability is not judged while all of those, or more than f, are absent or out of date. Records of 0.4.0 and earlier do not say, and are judged as before.

**Cost.** None.

**Test.** `test_durability_is_judged_once_remote_disks_are_gathered`, in `tests/system/storage/test_one_log.py`.
