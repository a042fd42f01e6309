# A command passes although nothing flew

**Seen.** A resume on write-protected disks formed no group, and passed `--min-judged 0.9` on its first part's messages. Trying other ways to fly nothing found three more:
a vehicle that is switched off for good after 4% of its run, a `bus` to which nobody attaches, and `--min-judged ""`, as an unset variable gives.

**Cause.** The gate counted messages, and without a group there are none. An empty number left its option unset.

**Fix.** The gate also holds for the last part, and for the time before the quorum was lost for good. A resume on disks that it may not write is refused, and a `bus` without a group for lack of nodes exits with 2.
A run that faults keep from forming a group, real ones too, still exits with 0 without the gate, and says so: a full disk is a fault like any other. Counting every stretch without a quorum was not chosen: a scripted power cycle would then fail a gate that it meets today.
