# spread-resume-on-older-record-disowns-every-disk

**Found by** a test of the fixes that keep stored data (a model that did not write the code).

**How spread-resume-on-older-record-disowns-every-disk showed.** On a restored record every launcher quit, the bus added a part, and `log` then counted all the disks as blank.

**Cause.** Only launchers compared lineages, with the new word already added, and the bus never heard of their refusal.

**Fix.** The greeting has each disk's number of parts and last word, so the bus refuses before it writes. Gathered copies are looked at too.

**Cost.** None. If no disk is gathered and no computer attaches within `--wait`, the bus cannot know, and still adds a part. Restoring the record again undoes that.

**Test.** `test_a_spread_run_is_not_resumed_on_an_older_record`, in `tests/system/storage/test_resumed_disks.py`.
