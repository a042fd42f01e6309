# When a replay is final

**Problem.** After the group restarted, an entry that only an absent disk held was missing from replays, and appeared when
that computer returned. A new user's campaign blamed a sound program for the two states that followed. There were two quieter
forms: a replay could return an unsynced entry that a power cycle then lost, and it passed over dropped or unreachable
positions without a word.

| option | |
| --- | --- |
| The new era's backers agree on a *seal*, and later finds are discarded. | Unsafe, as below. It also needs a new kind of entry on the disks. |
| Seal only when sure, and otherwise say so. | The backers cannot tell when they are sure. With every computer present they can, but then the disks' union is already fixed, and a seal adds nothing to it. |
| A replay waits for every computer. | One computer that is dead for good would stop every rejoining program, which breaks Recovery. |
| Programs start afresh at each jump. | The earlier advice. It throws away what Durability keeps. |
| **The client proves each stretch final, or says that it is provisional.** | No new state in the order or on the disks, and no frame unless somebody replays. |

## Why a majority cannot seal

Take three computers. A message is accepted on a and b while c is away. Then b's disk is replaced, b rejoins, and before the refill
ends the power is cycled and a stays off. One disk is lost and one computer missing, so this is within the limits. Now b and c
found an era, and the message is on a alone. They would hold the same if it had been delivered and lost with the power.

A blank disk is no warning, since b's has an era on it by then. So the seal must either cut an accepted message or wait for a.

## What it costs

A replay within an era asks f+1 computers one more question, and `on_fetch_done` waits for the sync of its last entry. The entries
themselves come as early as before. A hole takes two questions of every computer.

A delivery can still be missing from the log, so a program goes back to a checkpoint when it rejoins. No seal could spare it that:
the node that delivered the message may be a sensor that is cut off while the era is founded.

**Later.** The disks' union is not fixed with every computer present, since an old disk can return. So the proof is now
[recorded on the disks](bugs/durability/final-replays-differ-after-old-disk-returns.md).

A majority can seal after all, if each disk records from where it has lost nothing: see [ending-an-era](ending-an-era.md).
