# deaf-standby-passes-on-an-older-reading-last

**Found by** a tester (a model that did not write the code), at f0c34f13. Its input is `shared/bugs/deaf-standby-passes-on-an-older-reading-last`.

**How it showed.** A standby that had lost its segment passed on a frame older than several delivered ones.

**Cause.** It takes a delivery that it never heard for newer than its own frame only a deadline later.

**Fix.** None. To give the frame up at any such delivery would lose the last reading of a burst, of which the standby keeps only four frames (takeover-loses-a-reading-heard-long-before-the-crash).

**Cost.** None.

**Test.** `test_a_deaf_standby_passes_on_no_old_reading` is expected to fail, by `reading-repeated`.
