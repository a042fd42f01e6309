# fetches-unfinished-at-the-end

**Found by** three outside checks, made by models. It is K29.

**How it showed.** In 54, 24 and 14 of their runs, a program's last fetch had not ended when the run did.

**Cause.** Those runs were not kept, so this is not certain. A new run showed the same with nothing stuck: a replay of the whole log was still getting pages when the run ended.
In 60 runs with eight drawn faults each, every fetch of 200 positions or of the latest values ended.

**Fix.** None, since no fault was found. A fetch still [needs spare time](fetch-never-ends-on-a-slow-bus.md), which `test_a_fetch_ends_on_a_bus_with_no_spare_time` shows.

**Test.** `test_no_fetch_is_left_unfinished_after_random_faults` plays 12 of those runs. They use one vehicle, and no computer fetches.
