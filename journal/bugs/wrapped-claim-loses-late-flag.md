# wrapped-claim-loses-late-flag (K15)

**Found by** a model that did not write the code, at 59ef98c9.

**How it showed.** Both buses died for 64 ms in the frame of a node that then babbled. Its 2 ms message arrived after 64.8 ms, unflagged.

**Cause.** A stamp has 9 or 11 bits. A sender takes it off in time, but a babbler cannot, and no beat removes a babbler in an outage.

**Fix.** A member flags what arrives in, or within a removal's time after, a standstill that is long enough for that stream's stamp to wrap (`order/standstills.hpp`).

**Cost.** Needless flags for up to 20 ms after such an outage, when no deadline is owed.

**Test.** `test_a_babblers_frame_is_flagged_after_an_outage_of_a_whole_wrap`.

## While the log moves

**Found by** a fixer's search (a model), on a vehicle of four nodes. An earlier search of 1,500 runs had found nothing, and we wrongly called it a mere chance.

**How it showed.** A burst destroyed an alarm, whose sender then babbled its recent frames. It drew life-signs often enough to stay in the view, and the alarm only after
42.7 ms. That was delivered unflagged, with a deadline of 5 ms: 2 of 6,000 seeds. A frame that fails for a whole round of its stamp, and is then babbled, does the same.

**Fix.** `order/repeaters.hpp`. Between two life-signs that count, a babbler sends void frames. Every node notes for how long each member has done so, and flags its
messages once that is half a stamp's round. A sound sender whose failed frame has lost its stamp sends one void frame a beat, so that it is under suspicion if it then babbles.

**Cost.** Four bytes of RAM for each node of the vehicle. One two-byte frame a beat from a sender whose message is at least four deadlines late. A timely message of a babbler can be flagged.
To make room in a sensor's flash, the plan's table of identifiers has one byte for each.

**Wrong guesses.** At first every void frame counted. Sound members send them too: in a carry, when frames overtake each other, when a life-sign is taken back too late, and in
the eyes of a node with a wrong log. Campaigns showed each as needless flags.

**Not built.** Keeping each stream's last claim in full in the machine and its snapshots, with a frame for the high bits after a long gap. It changes the order's state and Kestrel-9's load.

**Tests.** `test_a_babbler_that_stays_in_the_view_for_a_whole_wrap_is_flagged`, `test_a_frame_that_fails_for_a_whole_wrap_is_flagged_if_its_sender_then_babbles`.
