# misreading-after-a-mended-split-is-delivered (closed)

**Found by** a developer (a model), which aimed misreadings at waivers to test [another fix](misreading-at-an-admission-is-delivered.md).

**How it showed.** On Kestrel-9, a cut with fc-b and 14 other nodes behind it is mended, and fc-a sends a waiver. The other three computers read that as a sensor's message.
Nobody objects, and bytes that were never submitted are delivered. Two such runs were repeated as separate processes. In five chosen scenarios, 34 of 77 misreadings that passed every check were delivered.

**Cause.** `Veto::on_other_log` objects only for the first computer whose log differs. fc-b's still does, so fc-a does not object when the misreaders vouch.
By reading, that holds for any misread frame, but only waivers were tried.

**Tried, and undone.** A sender objected for every computer that began to differ (8d6c4cfd). None of 80 misread waivers was then delivered, and 18,000 campaign runs failed about as often as before: 202, for 199.
But `VetoSweep` then showed wrong bytes delivered with no second fault, which is worse than this bug. We have not traced why. The campaigns could not show it, since they aim no misreadings.
The lead developer (a model) had merged it without running the C++ sweeps.

**Fix.** A sender objects whenever it has a frame that no objection has followed: see [assents](../assents.md). The undone change had failed because the guardian held a third objection in a lone mailbox.

**Test.** `VetoSweep.NoMisreadingIsDeliveredJustAfterAMendedSplit`.
