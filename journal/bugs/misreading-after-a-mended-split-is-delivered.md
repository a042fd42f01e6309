# misreading-after-a-mended-split-is-delivered (open)

**Found by** a developer (a model), which aimed misreadings at waivers to test [another fix](misreading-at-an-admission-is-delivered.md).

**How it showed.** On Kestrel-9, a cut with fc-b and 14 other nodes behind it is mended, and fc-a sends a waiver. The other three computers read that as a sensor's message.
Nobody objects, and bytes that were never submitted are delivered. Two such runs were repeated as separate processes. In five chosen scenarios, 34 of 77 misreadings that passed every check were delivered.

**Cause.** `Veto::on_other_log` objects only for the first computer whose log differs. fc-b's still does, so fc-a does not object when the misreaders vouch.
By reading, that holds for any misread frame, but only waivers were tried.

**Fix.** None has landed. In a scratch build that objects for every computer that begins to differ (`first = sent`), none of 80 was delivered.
That sends more objections, so it moves frames. It was found too late to be judged on a campaign, and no other test was run on it.

**Test.** `VetoSweep.AMisreadingIsStillDeliveredJustAfterAMendedSplit`, an expected failure.
