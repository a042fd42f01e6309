# One brief outage hid refused readings

**Found by** a model tester of the gateways' new accounts of absences. 0.8.0 did not have it.

**How it showed.** With 30 streams, 6 of 10 outages of 15 or 40 ms left a stream with a lost reading and no gap. The checker passed them, since it asks for no gap from a gateway that was excluded.

**Cause.** Taking one frame off a count took a made-up hash off its sum. What was left could be the hash of the very frame that had been taken, and that frame's delivery then cancelled the rest.

**Fix.** The invariant is that *a sum stands only for frames that are known to be in the count*. After a partial take, the rest count as unknown.

**Test.** `test_a_brief_outage_hides_no_refused_reading_of_many_streams`.
