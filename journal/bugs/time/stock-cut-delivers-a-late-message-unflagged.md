# stock-cut-delivers-a-late-message-unflagged

**Found by** a tester (a model that wrote none of the code).

**How it showed.** On stock adapters, a sender that was cut off for 40 ms had a 5 ms message delivered after 45, with no `late` flag.

**Cause.** A sender takes the stamp off a frame before it comes round, but a stock adapter gives no frame back. The round could be shorter than the silence that removes a member.

**Fix.** On stock adapters a claim's step is long enough for half a round to outlast that silence and a stall. After a standstill, readers also allow for the frame's wait before it, since they cannot see failed attempts.

**Cost.** With deadlines under about 22 reactions, a message may be flagged up to a third of a reaction too soon.

**Test.** `test_a_frame_that_waits_out_a_cut_in_its_adapter_is_flagged`.
