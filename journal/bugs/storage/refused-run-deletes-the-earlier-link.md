# refused-run-deletes-the-earlier-link

**Found by** a test of 0.5.0 from outside (a model that did not write the code).

**How it showed.** A refused run removed `DIR/earlier` if that was a link.

**Cause.** `fs::remove` was relied on to fail for a folder that is not empty. It succeeds for a link. The fleet had the same line.

**Fix.** `rmdir`, in one function. Trying the relatives showed that a refused fleet left the earlier one set aside, and that a refused run left a new folder behind. Both now put things back.

**Test.** `test_earlier_may_lead_to_another_volume`, in `tests/system/storage/test_moved_folders.py`.
