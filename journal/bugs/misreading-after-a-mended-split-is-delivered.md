# misreading-after-a-mended-split-is-delivered

**Found by** a developer (a model), which aimed misreadings at waivers to test [another fix](misreading-at-an-admission-is-delivered.md).

**How it showed.** On Kestrel-9, a cut with fc-b and 14 other nodes behind it is mended, and fc-a sends a waiver. The other three computers read that as a sensor's message.
Nobody objects, and bytes that were never submitted are delivered. Two such runs were repeated as separate processes. In five chosen scenarios, 34 of 77 misreadings that passed every check were delivered.

**Cause.** `Veto::on_other_log` objected only for the first computer whose log differed. fc-b's still did, so fc-a did not object when the misreaders vouch.
By reading, that holds for any misread frame, but only waivers were tried.

**Fix.** A sender objects for every computer that begins to differ. None of 80 is now delivered.

**Cost.** There are more objections after a cut, which moves frames. Of 10,000 classic campaign runs 101 fail, for 103, and of 2,000 of Kestrel-9's 17, for 18. On stock adapters 28 of 3,000 do, for 26, and six have a needless `unknown`, for three. On CAN FD 56 of 3,000 do, for 52.
One harsh run has gained a needless restart, and another has lost one. Two known failures of the refill are [further over their ceilings](../changed-tests.md#with-an-objection-for-each-computer). No tester has tried the fix.

**Test.** `VetoSweep.NoMisreadingIsDeliveredJustAfterAMendedSplit`, which delivered 34 of 77 before.
