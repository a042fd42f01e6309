# control-frames-can-be-fragile (open)

**Found by** the audit of what the docs admit, as K34.

**How it shows.** About one control frame in 700 has a pair of flips that passes the CRC. Only data, vouches and the frames of parcels are searched.

**What it can do.** The readers of such a frame are misled, and may have to rejoin. Every pair in every frame of the faulty runs in `CrcEscape.NoFrameOfAnyKindCanBeMisreadToDoHarm` is played, and none loses or changes a message.
For that a sealed frame must also keep its seal, of 14 bits or more. So under one such frame in ten million has a harmful pair at all, and the flips must then hit just that one of its 5,000 pairs.

**Why it stays.** A sender could choose between two seals, as a part does between two masks. But readers would then take both, which doubles the chances of every garbling with three flips or more.
Each search also takes 2,860 instructions, which would come before a veto or a life-sign whose time is counted in the proofs. And a call, a dismissal and an ask have no spare bit. It was not built.

**Test.** `CrcEscape.SomeControlFramesAreStillFragile`, a known failure.
