# retention-short-when-slow-stream-runs-fast

**Found by** a tester of the core (a model), at cb807c0b. Our fix of slow-stream-refused-long-after-a-surge caused it.

**How it showed.** With `disk_retention_s = 50`, slow streams that ran 39% fast were never refused, and the log kept 42 s. Accepted messages were lost.

**Cause.** Retention is a count of what may be admitted. That fix gave a stream its room for jitter back every 500 ms, surge or not, and the count knew nothing of it.

**Fix.** The room is given back only after an excess ([how](jittery-stream-refused-after-a-surge.md)), and one function tells both the bucket and the count how much and how often.

**Cost.** Streams with much jitter keep up to half as many entries again.

**Tests.** `test_surges.py`: `test_retention_keeps_its_span_of_streams_that_surge` and `test_a_slow_stream_that_is_always_too_fast_is_refused`.
