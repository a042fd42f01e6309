# A shelved cover loses to a claim (open)

**Found by** a model, by reading the [cure of claims](claimed-entry-replaces-a-last-message.md). It is what is left of a bug of 0.8.0.

**How it showed.** It has not. One attempt, in which the sender was off while the cover was synced, kept the accepted message. With the sender on, the resume was refused.

**Cause.** A claim wins in a round of all computers, and a blank disk answers for the one on the shelf. Lists do not compare what covered ranges hold, so nothing mends the difference.

**To try.** Let no claim win beside a blank disk, or compare the manifests of covered ranges.

**Test.** None.
