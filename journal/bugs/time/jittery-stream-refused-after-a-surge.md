# jittery-stream-refused-after-a-surge (open in part)

**Found by** a tester of the tools (a model), with `campaign --proof`, at cb807c0b. It is the rest of [slow-stream-refused-long-after-a-surge](../recovery/slow-stream-refused-long-after-a-surge.md).

**How it showed.** A stream of 125 ms with 112 ms of jitter was refused on its schedule, up to 1.5 s after a surge.

**Cause.** The room for jitter was given back only where it was under a third of the period.

**Fix.** Every stream with jitter gets it back, up to two periods of it, 500 ms after its last excess. A second meter, without the bucket's slack, tells an excess.
Of 800 runs with drawn periods, jitter, bursts and surges, 49 failed before and 4 do now.

**What failed.** A refusal was first taken for the sign of a surge. That left 8 of the 800, and a stream that was always too fast was refused at times when it was owed its deadlines:
the bucket's slack had admitted its excess, so nothing had shown it.

The checker now starts its own count afresh in a surge too, as the meter does. That only shortens its excuse.

A tester of the fix (a model) then found mild-surge-breaks-timeliness-of-a-jittery-stream, in 19 of 645 runs, 9 of which failed before too. The stream was refused *during* a mild surge, at a submit that the checker's fresh count
took for regular. That is a false alarm, since the stream was still too fast. Such a submit now has no deadline, if the stream has exceeded its rate in this surge and has been early ever since. It starts no further 500 ms.
`test_a_stream_that_goes_on_surging_is_not_owed_its_deadlines` shows it.

**Cost.** 8 bytes of RAM for each stream that a node sends. A stream that surges on purpose can run up to half as fast again, which its guardian passes and retention counts. The analysis does not.

**Left.** Three of the four have more than a period of jitter. To give back more than two periods, or more often, would outrun the guardian, which then holds the node's other streams in the mailboxes.
The fourth was not traced.

**Tests.** `test_surges.py`: `test_a_stream_with_much_jitter_is_not_refused_for_an_old_surge`, and `test_a_stream_with_several_periods_of_jitter…`.

**A second attempt.** All of the room is now given back, and the guardian's bucket is as much deeper. Of 400 runs with two to six periods of jitter, 11 failed before and 3 do now. Those were not traced.

**Traced, and still open (K59).** Of 1,200 drawn surges, 3 fail. The stack's meter and the checker's each start afresh at an excess, and their slack differs, so they leave a surge at different levels.
The stack's can then overflow once more at the stream's own jitter, 160 ms after the surge in one trace, and the relief waits another 500 ms from there.
Letting the checker count every early submit of a surge as an excess cured two of the three, and left 7 of 2,500. That only widened an excuse, so it was dropped.

**A third attempt.** Jitter alone cannot overflow the meter twice, so the excess before the last was surely a surge's. From 500 ms after that one, a full bucket gets its relief. That cures `test_a_surge_costs_a_very_jittery_stream_only_500_ms`, for 8 more bytes of RAM for each stream.
Of 1,200 drawn surges it cured 8 of 9, and broke one with 428 ms of jitter: reliefs must be two jitters apart, and an early one put off the one that was needed. So it is only for up to 250 ms of jitter. Of 1,200 fresh surges, 8 then failed before and none after.
`test_a_surge_costs_a_stream_with_over_250_ms_of_jitter_only_500_ms` is the expected failure.
