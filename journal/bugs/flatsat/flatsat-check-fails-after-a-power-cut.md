# flatsat-check-fails-after-a-power-cut

**Found by** a tester (a model that did not write the code), at eebc6c1a. Its input is `shared/bugs/flatsat-check-fails-after-a-power-cut`.

**How it showed.** After a power cut, `check` blamed Agreement or refused the folder.

**Cause.** Histories were never synced, and the end of what was left counted as the crash.

**Fix.** They are synced each second. A life notes its boot, its history's size and an orderly end. One that is short, empty, or killed with no sign that its machine ran on, is `unrecorded` until its removal or next start.
There the checker reports only what missing lines cannot explain, and the verdict names the stretch.

**Cost.** A second thread. A late removal of a node that was killed for good is not judged on another machine, unless its own ran on for 35 s or stopped a node in good order.

**Test.** `test_missing_histories_are_named_and_blame_nobody`.
