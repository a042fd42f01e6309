# long-retention-stalls-every-restarted-computer

**Found by** a stress test (a model that did not write the code).

**How it showed.** With a week's retention and eight days of log, every restarted computer passed the stall limit at its first seal, and was dropped.

**Cause.** The retention limit needs the log's views, and no summary listed them, so the first seal read every segment. Each start also synced every segment and read every summary.

**Fix.** Every 65th summary has a catalogue of the segments before it, with their views. No call reads more than 128 segments for their views. See [long runs](../../long-runs.md) for the figures and for what still grows.

**Test.** `LongLog.FindsItsRetentionLimitWithoutReadingThem`, and the rest of `catalogue_test.cpp`.
