# K19 and K23: equal payloads confuse the checker (open)

**Found by** comparing the two checkers, and the baselines' runs with `payload = "zeros"`.

**How it shows.** K19: a late message passes, if it falls in a grace that an earlier delivery should have ended, and that delivery could also have been of an older
message with the same bytes. K23: under `native`, a repeated frame is taken for the stream's next message, and an order is "seen to fail" that was kept.

**Cause.** A history names a delivery by its bytes alone. The checker ends a grace in one pass, before the outcomes say which submit a delivery was.

**Not yet tried.** For K19, judging again once the doubt is settled, which needs the timeline to be rewritten. For K23, matching the baselines by their frames.

**Tests.** `KnownIssue.EqualPayloadsHideALateMessageInAGrace` and `test_plain_can_keeps_its_order_although_all_payloads_are_alike`, both expected to fail.
