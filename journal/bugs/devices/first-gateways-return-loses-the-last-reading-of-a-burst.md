# first-gateways-return-loses-the-last-reading-of-a-burst

**Found by** a tester (a model that did not write the code), at 0ca75c54.

**How it showed.** The last frame of a burst was never passed on, if the first gateway returned just then.

**Cause.** The second took the delivery of its own reading for a newer one of the first's.

**Fix.** A return hands nothing over, and a gateway is told whose reading was delivered: see [gateway-claims](../../gateway-claims.md).

**Cost.** None of its own.

**Test.** `test_the_last_frame_of_a_burst_crosses_at_a_return`.
