# flatsat-doubles-a-reading-when-the-first-gateway-returns

**Found by** a tester (a model that did not write the code), at 54b18277. Its input is `shared/bugs/flatsat-doubles-a-reading-when-the-first-gateway-returns`.

**How it showed.** About one plain return in 25 of a flatsat's first gateway got a reading delivered twice.

**Cause.** One gateway read the frame and then the view. The other found both waiting, and was given the main bus first.

**Fix.** `LinuxBoard` gives a segment's frame first if the kernel got it first, unless it is more than a beat old.

**Cost.** One more read of each segment's socket for each event of the main bus.

**Test.** `test_no_reading_is_doubled_when_the_first_gateway_returns`, which fails with 0.6.0. The tester's takes five minutes, and had no double in 130 returns. It had to be run without its rule that no node records a pause, since two did for 3 ms.
