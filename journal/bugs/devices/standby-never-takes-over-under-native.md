# standby-never-takes-over-under-native

**Found by** the developer (a model) of the [claims](../../gateway-claims.md).

**How it showed.** A crash of the active gateway broke `reading-lost` under `--protocol native`.

**Cause.** That stack has no views to remove a gateway, and never said that the channel had room for a claim.

**Fix.** Its standby claims by time alone, as under the other baselines.

**Cost.** A first gateway that returns cannot know that it was relieved, and doubles one reading. That protocol claims no promise.

**Test.** `test_a_standby_takes_over_under_native`. `test_a_gateway_that_returns_under_native_doubles_no_reading` is a known failure.
