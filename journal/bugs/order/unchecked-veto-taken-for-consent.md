# unchecked-veto-taken-for-consent

**Found by** `VetoProbe`, from seed 40000.

**How it showed.** Wrong bytes were delivered in 18 of 52,700 cases, mostly after a split between the sender and a majority.

**Cause.** A reader that had missed frames could not check a veto, and assented. A timer also ended the wait for an objection in a burst.

**Fix.** [Unchecked frames are read back](../../read-backs.md) to their sender, and no wait ends in a burst or a jam.

**Cost.** 160 bytes of memory for each stream that a node sends. A lost vouch adds 54 bit times to Kestrel-9's bounds.

**Test.** `VetoProbe.NoSecondFault…` and `Disputed.AVetoThatCannotBeChecked…`.
