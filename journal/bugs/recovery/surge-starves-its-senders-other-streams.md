# surge-starves-its-senders-other-streams

**Found by** a tester of the fixes (a model that did not write the code). It was never released.

**How it showed.** One surge of a stream with much jitter made its node's slower stream take 25 ms against a deadline of 20.

**Cause and fix.** The first fix of [slow-stream-refused-long-after-a-surge](slow-stream-refused-long-after-a-surge.md) took a surge's first overflow for its end.

**Test.** `test_a_surge_gets_no_more_than_its_jitter_allows`.
