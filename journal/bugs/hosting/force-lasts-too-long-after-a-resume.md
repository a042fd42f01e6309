# force-lasts-too-long-after-a-resume

**Found by** a tester (a model), at 0ca75c54.

**How it showed.** A force of 20 ms from `at_ms = 0` also acted throughout a resumed run's boot.

**Cause.** The fix for vary-never-reaches-an-fmus-initialization holds such a force from the plant's start, and a resumed plant steps through the boot.

**Fix.** Once the plant has started, a force with a length is let go until the scenario begins.

**Cost.** None.

**Tests.** `test_a_force_from_the_start_lasts_no_longer_after_a_resume`.
