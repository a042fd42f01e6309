# decode-refuses-vehicle-after-changed-resume: no file could decode a changed resume

**Found by** a tester, a model that did not write the code, in 0.4.0.

**How it showed.** Status 2, with the advice to restart a node.

**Cause.** The resumed vehicle keeps the old places of its streams, and only the record has it.

**Fix.** `decode` takes a run's folder as the vehicle. A founding that it cannot follow gets a message that says so, and a part that it skipped gets a remark.

**Cost.** None.

**Test.** `test_decode_times.py`: `test_a_changed_resume_is_decoded_by_its_folder`.
