# deaf-standby-passes-on-an-older-reading-last

**Found by** a tester (a model that did not write the code), at f0c34f13. Its input is `shared/bugs/deaf-standby-passes-on-an-older-reading-last`.

**How it showed.** A standby that had lost its segment passed on a frame older than several delivered ones.

**Cause.** It takes a delivery that it never heard for newer than its own frame only a deadline later.

**Fix.** A delivery that it never heard makes all its frames so far doubted, and it passes on none of those. That would have lost the last reading of a burst while the standby kept only four frames. It now keeps 32: see [gateway-claims](../../gateway-claims.md).

**Cost.** Memory. If its list has overflowed since the last delivery, one delivery that matches nothing raises no doubt.

**Test.** `test_a_deaf_standby_passes_on_no_old_reading`.
