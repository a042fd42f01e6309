# unfinished-page-is-lost-whole

**Found by** a model, by adding up where the time went in plans of `experiments/refill/paced.py` that lost data.

**How it showed.** While computers kept restarting, no disk wrote the pages that took 27% of the time. Accepted messages were lost inside the limits.

**Cause.** A page had one checksum, at its end. If its sender died first, up to 1,000 bytes that had arrived could not be written.

**Fix.** After a mishap, a holder that is not in a working group adds a checksum about every 100 bytes. A disk writes and syncs each such section as it ends. [The journal](../../refill-in-sections.md) has what else was tried.

**Cost.** Those pages take a twentieth longer. Two marginal tests now have late rejoins, and are known failures: "at the last moment, as the first computer flaps", and seed 564 of `slow-eras`. So is `harsh.short-cuts-1`, with one needless restart.

**Test.** `test_a_holders_last_two_ms_of_copying_are_never_wholly_lost`, and `PageSections.NoneIsReadFromAWrongBitOn`.
