# firmware-does-not-build-as-the-manual-says

**Found by** a model tester.

**How it showed.** `src/vehicle/vehicle.cpp`, which the manual says to add, gave three errors under `-DKESTREL_FIRMWARE`.

**Cause.** It used members that firmware's tables lack, and no test compiled it that way.

**Fix.** The invariant is that *the manual's steps are built by a test*. That test reads the flags and the files from the page.

**Cost.** None.

**Test.** `test_firmware_links_with_the_files_that_the_manual_names`.
