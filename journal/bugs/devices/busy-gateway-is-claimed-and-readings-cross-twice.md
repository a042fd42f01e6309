# busy-gateway-is-claimed-and-readings-cross-twice

**Found by** a tester (a model that did not write the code), at 33d7a677, in the new [claims](../../gateway-claims.md).

**How it showed.** With no fault, readings crossed twice while the active gateway sent a burst of its own.

**Cause.** A slow node leaves the channel idle between its frames. The standby took that for an empty outbox.

**Fix.** If a gateway sends other messages that are as urgent, the standby first waits for the reading's deadline.

**Cost.** Such a pair's claim is that much later. Beyond the bound a reading could wait for longer still.

**Test.** `test_a_reading_that_waits_behind_the_gateways_own_messages_is_not_claimed`.
