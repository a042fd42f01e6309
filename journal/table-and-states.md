# A table of frames, and named states

**Problem.** Half of all changes to the core touched `node.cpp` or `computer.cpp`. `Node` had 51 members, and whether a node was joining, voting or stuck was spread over ten flags and
sentinel times. Thirteen files told formats apart by their length, and eight held the columns of what should have been one table.

Each step was checked by `scripts/compare_histories.py`. After the table, 1,241 of 1,242 runs were identical, and the other differed only in its record's encoding, with the same frames and history. It has frames of a wrong plan, whose labels the table changes.
After the states, all 2,242 were.

## The table

| option | verdict |
| --- | --- |
| One row for each format, with every column | A guardian and an interrupt mask see only the identifier, so their columns would be repeated, and could disagree. |
| **A row for each kind of identifier, and one for each format** | Taken. A node decodes a frame once, into its kind, owner, format and stream. |
| Look rows up in flight | Labels and guardian rules would take over 2 kB of a sensor's flash, by their size. Flight code reads single columns that are copied out when it is compiled, and the sensor did not grow. |

Formats with several fields are structs of bit-fields, which a frame's word is cast to. A stand and an invitation still share a size, since parting them would have changed histories.

The first try differed in 71 of 1,242 runs. The table gave the four identifiers of a dismissal one owner, where each had had its own. Nothing reads that owner, but the fingerprint covers the whole plan and seeds every digest.
For the same reason, a new field of the plan must add nothing to the fingerprint while it has its default.

## The states

`Membership`, `Vote` and `Stall` take times, positions and flags, and know nothing of frames or mailboxes. `PlanGuard`, `Age` and `LifeSigns` took the other rules that had no owner.
The four timeouts of a stall, which three classes used to override, are now one function for each role. That also took about 30 instructions off a computer's reply.

We kept `Computer` as a subclass of `Node`, although the review would have `Node` own it. A sensor's firmware must not link a computer's 58 kB, so one call in between has to be virtual either way.

## Cost

The review expected the core to shrink. It grew from 11,014 lines to 11,697: a table, typed fields and a header for each rule take more lines than the tests of length and the flags did.
`node.*` fell from 894 lines to 809, and `computer.*` from 659 to 618. `Computer` still holds the rules for writing withheld entries and for pages, which should move to `log/`.
