# gateway-pair-breaks-under-the-other-protocols

**Found by** a tester (a model that did not write the code), at 33d7a677, in the new [claims](../../gateway-claims.md).

**How it showed.** Under TOTCAN both gateways were active after the first one's reboot.

**Cause.** Only the core told a joiner who had been there before it.

**Fix.** The CANELy stacks do too, and their standby claims by time alone.

**Cost.** Two gateways that join a running CANELy group together both stand by until a claim.

**Test.** `test_a_gateway_that_returns_becomes_the_standby_under_totcan`.
