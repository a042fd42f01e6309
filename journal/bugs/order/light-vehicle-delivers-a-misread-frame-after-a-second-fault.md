# light-vehicle-delivers-a-misread-frame-after-a-second-fault

**Found by** a model tester, in two stored checks, and by the veto's probes.

**How it showed.** Most computers misread a frame alike. It was delivered if it was read as the next frame of a node that had just crashed, or if a split kept two vouches from its sender.

**Cause.** A sender's silence passed for its consent.

**Fix.** Where the plan has room, a message takes a position only with a second frame from its sender, which holds its hash: see [consent](../../consent.md). Vehicles without room keep the veto, and these cases.

**Tests.** `test_consent_stops_what_the_veto_does_not` and `ConsentProbe.NoFaultsGetOneMisreadFrameDelivered`.
