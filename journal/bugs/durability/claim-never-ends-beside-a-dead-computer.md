# A claim never ends beside a dead computer (open)

**Found by** the model that wrote b13cdcd8, whose cost it is.

**How it showed.** By reading only.

**Cause.** A claim wins only in a round of all computers, since one that is away may alone have synced a cover there.

**To try.** Let a cover count only once f+1 disks have synced it. A majority could then decide.

**Test.** None.
