# void-frame-stops-its-senders-veto

**Found by** the sweep `VetoSweep.NoLoneMisreadingIsDelivered`, at vehicle 1783, once other fixes had moved its frames.

**How it showed.** With a reaction of 1.2 ms, a frame was read as the next of its sender's other stream, and delivered. There was no second fault.

**Cause.** Only a complete veto can show that. A sender withholds it if others may have kept a frame that its own log lacks, and it counted any void frame as such. This one had let a frame out before its turn, as slow software may.

**Fix.** Others can take such a frame only after a failed attempt, which counts by itself. So a void frame counts only on stock adapters, which tell of no attempts.

**On stock adapters.** Vehicles 3607 and 3932, beyond the earlier sweeps, had the same gap by another way. A slow frame held the sender's adapter until after it had given its log up, so that frame too could not be accounted for.
One mailbox and slow software did the same. Such a node now vetoes before it gives up, and keeps its log while its veto waits, for as long as readers would. That can put off its `excluded` by as much.

**Also.** A slow sender was silent once the unconfirmed end of its own log had removed it. It now vetoes for as long as the confirmed view has it (`VetoSweep.NoMisreadingIsCarriedOnBySlowComputers`).
Every wider sweep of vehicles that react in 1.2 ms has found another gap, so more may remain there.

**Tests.** `VetoSweep.ASenderWhoseFrameWasVoidStillVetoesInFull` and `VetoSweep.AStockSenderWhoseDataIsStuckStillVetoesInFull`.
