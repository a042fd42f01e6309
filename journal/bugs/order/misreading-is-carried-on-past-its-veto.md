# misreading-is-carried-on-past-its-veto

**Found by** the sweep `VetoSweep.NoLoneMisreadingIsDelivered`, at vehicle 2070.

**How it showed.** With one mailbox and a reaction of 1.2 ms, three of five computers misread a frame, and its wrong bytes were delivered 25 ms later. There was no second fault.

**Cause.** The third misreader's own data kept its mailbox, so it never vouched, and the sender saw no majority against it. That computer then asked its question and carried its log on.
The sender vetoed only at the question of a computer whose vouch had differed. It did veto at the carry, but readers looked for a veto's place only within the new term.

**Fix.** A sender vetoes at any question while any computer differs. A veto counts across a carry.

**A second way.** More aims at that vehicle found a group that stood before any vouch had covered the frame. Three misreaders listed it alike, and outvoted their sender's own list.
Readers' lists now count only for a sender that has not answered, or for frames older than its last twenty.

**A third.** At vehicle 4473 the misreaders' vouches were loaded and never sent, and the carrier counted those. They now count only if one was heard, or the sender has left three questions unanswered.

**Cost.** A few more vetoes during a carry.

**Tests.** `VetoSweep.NoMisreadingIsCarriedOnBySlowComputers` and `VetoSweep.VouchesThatWereNeverSentUpholdNothing`.
