# slow-stream-refused-long-after-a-surge

**Found by** a follow-up of leads in the core (a model that did not write the code).

**How it showed.** A stream with 100 ms of jitter was refused as `over_rate` 1.8 s after a surge, on its schedule.

**Cause.** The surge used up the bucket's room for jitter, which drains by 1% of the time.

**Fix.** If a submit overflows by no more than that room, and none has for 500 ms, the room is given back. Streams with under 5 ms of it drain in
time, and are left alone.

**Cost.** A stream that exceeds its rate can gain its jitter twice a second, which the analysis does not count.

**Test.** `test_a_slow_stream_on_its_schedule_is_not_refused_for_an_old_surge`.
