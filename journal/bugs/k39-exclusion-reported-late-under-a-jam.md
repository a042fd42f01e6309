# k39-exclusion-reported-late-under-a-jam

**Found by** a recorded run under load (a model that did not write the code).

**How it showed.** A computer was cut off for 40 ms and removed. It came back into a burst, and reported `excluded` 89 ms later.

**Cause.** A computer gives up nothing until it hears a majority.

**Not fixed.** What it sees is just what it would see if both buses had been dead for those 40 ms, when nobody is removed. A rule that reports the one
reports the other, at every computer. No member would then be left to deliver the frames that were waiting, though they would be confirmed and
accepted: [accepted-messages-reach-no-application](accepted-messages-reach-no-application.md). So this was not tried. Meanwhile the application is
given nothing wrong, and `on_bus_health` has told it of the cut.

**Test.** `test_a_computer_that_returns_in_a_jam_soon_reports_its_removal`, an expected failure.
