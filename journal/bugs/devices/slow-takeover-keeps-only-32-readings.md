# slow-takeover-keeps-only-32-readings

**Found by** the developer (a model) of the [claims](../../gateway-claims.md).

**How it showed.** A claim that waited for a long deadline lost all but the newest 32 frames of a fast stream.

**Cause.** The room was a constant.

**Fix.** `Vehicle::waiting_readings` sizes it for the slowest claim that the checker allows, up to 16,384 frames. The checker demands as many.

**Cost.** 16 bytes for each frame: 2.5 kB for a stream of 1 ms with a deadline of 10 ms. Firmware must pass that room in, and keeps 32 without it. A longer backlog takes longer to clear.

**Test.** `test_a_slow_claim_keeps_every_reading`.
