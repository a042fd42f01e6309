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

## After an outage or a rejoin

**Found by** a tester of that fix (a model).

**How it showed.** An alarm failed for a whole round of its stamp, and its sender then babbled it. It was delivered unflagged by all if the buses had died for 8 ms or more meanwhile, and by a node that had just rejoined.

**Causes.** A receiver had to see the whole run of void frames itself. A standstill broke the run or put off its start, and was itself counted as if no frame could be old when it began.

**Fix.** A standstill counts from when the errors before it began. It ends no run, and a run that begins just after it is dated from its start. A warning dates its run by the age that it carries.
A node that has just begun its log takes one void frame for a run of any length. No frame changes.

**Cost.** 16 bytes of RAM, and about 400 of flash. A babbler's messages are flagged sooner. In 1,500 campaign seeds no run newly failed. Of 1,560 drawn runs with babblers, one newly flags an ex-babbler's timely message (see below), and one in heavy noise newly rejoins late.

**Test.** `test_a_wrapped_stamp_is_flagged_after_an_outage_or_a_rejoin`.

**Left then,** as that test's last case: a node rejoins just after the outage, and the alarm is the first data that it sees of the babbler. It alone gives no flag.
That was one of about 1,200 runs with a drawn outage, where 8 of 100 failed before.

**Tried.** A node without a log took a gap in the frames for a standstill. That cured the case, but it cannot tell an outage from its own link being down:
17 of 1,500 campaign seeds newly flagged timely messages, and a node that starts during the outage would still not know. The snapshot would have to carry its server's standstill and runs.

**Closed** by just that. A snapshot ends with both, in two bits if there are none, and the joiner's guess from one void frame is gone. Of 4,000 drawn runs with outages and rejoins, 510 had a
message a whole round late, and none lacked its flag. Before, 1 of 341 did.

## A timely message between two babbles (open)

**Found by** the same tester. A member that babbles every 7 ms has its timely messages flagged, since its run of void frames lasts for a removal's time after the last one.

**Why it stays.** A receiver cannot see a babble end. A frame that is taken proves nothing, since a babbler can draw a valid one of another stream, so to end the run sooner would lose flags.
The time of each stream's last delivery would settle it, but a sensor has no RAM left for that. No cure was built.

**Test.** `test_a_timely_message_between_two_babbles_is_not_flagged`, an expected failure.
