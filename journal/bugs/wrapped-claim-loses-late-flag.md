# wrapped-claim-loses-late-flag (K15)

**Found by** a model that did not write the code, at 59ef98c9.

**How it showed.** Both buses died for 64 ms in the frame of a node that then babbled. Its 2 ms message arrived after 64.8 ms, unflagged.

**Cause.** A stamp has 9 or 11 bits. A sender takes it off in time, but a babbler cannot, and no beat removes a babbler in an outage.

**Fix.** A member flags what arrives in, or within a removal's time after, a standstill that is long enough for that stream's stamp to wrap (`order/standstills.hpp`).

**Cost.** Needless flags for up to 20 ms after such an outage, when no deadline is owed.

**Left.** A frame could also be held for a wrap while the log moves, if it alone is starved or destroyed and its sender then babbles it. 1,500 runs that tried this, with aimed bursts, flips and noise, held it
that long in 1,140 and flagged it in all. The whole fix keeps each stream's last claim in full in the machine and its snapshots, and sends a frame with the high bits after a long gap. It was not built: it changes the order's state and Kestrel-9's load.
Flagging every first message after a long gap would flag timely ones.

**Test.** `test_a_babblers_frame_is_flagged_after_an_outage_of_a_whole_wrap`.
