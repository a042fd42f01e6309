# warnings-fill-the-bus-long-after-the-faults

**Found by** a stress test (a model that did not write the code).

**How it showed.** After noise and a 5 ms outage, `streams-1000` still refused messages 46 s later.

**Cause.** A sender whose failed frame had grown old sent a void frame in every beat, above all slow data. A dozen such senders took the time that their frames needed.

**Fix.** The warning is a frame of the log, sent once. It takes the stamps off up to three messages of one stream, and snapshots carry that. So it cannot feed on itself, and the sender's other streams are no longer flagged.

**Not built.** A cap on the warnings' share would lose flags. Sending the old frame at the warning's rank needs a second set of identifiers for every stream.

**By itself,** with the doubts in the snapshot: 55 to 56 failures in 3,000 campaign seeds.

**Test.** `test_warnings_of_old_stamps_do_not_keep_the_bus_full`, `Machine.AWarningTakesTheStampsOffSoManyMessagesAtAJoinerToo`.
