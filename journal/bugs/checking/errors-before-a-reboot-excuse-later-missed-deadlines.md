# errors-before-a-reboot-excuse-later-missed-deadlines

**Found by** a tester (a model), at eebc6c1a. Its input is `shared/bugs/errors-before-a-reboot-excuse-later-missed-deadlines`.

**How it showed.** A run missed deadlines 1.3 s after its last error, and exited with 0.

**Cause.** The checker replays each sender's error counter, and kept it through a reboot. The sender then counted as faulty, and the run as beyond the bound.

**Fix.** A crash, restart or power cycle clears it, as in the controller.

**Cost.** None.

**Test.** `test_errors_before_a_reboot_excuse_nothing_after_it`.
