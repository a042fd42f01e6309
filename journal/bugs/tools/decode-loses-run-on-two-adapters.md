# decode-loses-run-on-two-adapters: two adapters decoded worse than one

**Found by** a tester, a model that did not write the code, in 0.4.0.

**How it showed.** With timestamps polled once a millisecond, 13 of 6,000 entries were left.

**Cause.** A frame was paired with the equal one nearest in time, which was often a repeat.

**Fix.** Frames are paired by order: six equal ones in a row are sure, whatever their times. Those pairs give the skew and its jitter, which decide the rest.

Of 80 runs with random faults, 3 had a gap with exact timestamps, all at a cut. These had one after a change:

| change | before | after |
| --- | --- | --- |
| polled once a millisecond | 56 | 3 |
| delayed by up to 0.4 ms | 24 | 3 |
| clocks 5 ms or 1,000 s apart, and 1% of frames on one interface only | 80 | 3 |
| polled, and 1% on one interface only | 80 | 9 |

If the two interfaces lose neighbouring frames, only exact times tell their order.

**Cost.** None.

**Test.** `test_decode_times.py`: `test_two_adapters_give_the_whole_run` and `test_adapters_with_unrelated_clocks_make_up_for_each_others_losses`.

**The gaps at a cut are no breach.** `decode` promises an `excluded` line and a remark for a gap, and gives both. Of 600 runs of `six-nodes` with one to three drawn cuts, one had a gap, where
both cables were cut at once and the listener could be on one side only. No decoded position differed from the history.
