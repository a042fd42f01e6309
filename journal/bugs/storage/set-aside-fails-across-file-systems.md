# set-aside-fails-across-file-systems

**Found by** a test of 0.5.0 from outside (a model that did not write the code).

**How it showed.** A run was refused if `DIR/earlier` was a volume, or the earlier run lay in the lower layer of an overlay.

**Cause.** A move predicted from mount points whether it had to copy.

**Fix.** It also copies whenever `rename` gives `EXDEV`. A fleet's summary and ledgers, which had a bare `rename` whose failure deleted the summary, go the same way.

**Test.** `test_earlier_may_lead_to_another_volume`, in `tests/system/storage/test_moved_folders.py`.
