# final-replays-differ-after-old-disk-returns: two final replays differed

**Found by** a test of the disks and durability (a model that did not write the code), at 59ef98c9.

**How it showed.** A disk with three entries that the others lacked was out for one start. A final replay had 101 entries, and after its
return 104.

**Cause.** A hole was final once every computer lacked it. That verdict was stored nowhere, so entries that came back were copied and became
final.

**Fix.** Each computer records that verdict, from whatever inventories pass (`log/closer.hpp`), and is then no holder there. A hole is final
once all but f disks have synced it. An entry needs f+1 holders, so the two exclude each other, and an entry that turns up before then wins.
Nothing is erased: the three entries stay on their disk and in `kestrel log`, so a closing made past the limit of f lost disks destroys no
data.

**Cost.** Two new kinds of block, which 0.4.0 steps over. The first replay across a restart can wait some 40 ms longer, for that sync, and
is provisional if more than f disks cannot be written. A port's `Store` has four more methods.

**Test.** `Replay.StaysTheSameWhenAnOldDiskReturnsWithMore`, `Replay.IsNotFinalUntilTheErasEndIsOnTheDisks`,
`Replay.TakesAnEntryThatTurnsUpBeforeEnoughDisksHaveClosedItsPlace`, `Closing.*`;
`test_a_final_replay_stays_the_same_when_an_old_disk_returns_with_more`.

**Rejected.** Letting any one closing overrule entries: one that a power cut had left on a single disk could later void an accepted message.
An entry in the agreed order would need the same inventories, and a change to every node's machine.
