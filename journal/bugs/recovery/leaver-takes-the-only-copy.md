# leaver-takes-the-only-copy

**Found by** a campaign at eebc6c1a, whose failures a model traced.

**How it showed.** The group restarted without need after a computer left (`shared/cases/classic-order-needless-restart-007501`).

**Cause.** A computer that has just joined writes what came before only once another disk has announced that. The leaver went before it had.

**Fix.** A leaver stays until the last admission is on a disk.

**Cost.** One fresh seed of Kestrel-9, 717000620, gained a late rejoin, which was not traced.

**Test.** `leaver-takes-the-only-copy`.
