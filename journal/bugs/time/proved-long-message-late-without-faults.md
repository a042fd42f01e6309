# proved-long-message-late-without-faults (K7)

**Found by** a model that did not write the code, at 59ef98c9.

**How it showed.** Without a fault, a computer's message of two frames took 5.0 ms against a proved 4.3, and was flagged late.

**Cause.** A spare had taken back a vouch that was already on the wire. The first part went into that mailbox, missed an arbitration, and the second overtook it and was void. The computer then slept until the next beat.

**Fix.** A mailbox that has just been aborted is the last empty one to be used. A computer whose data may still leave out of turn wakes for each frame that it sends.

**Cost.** A few more wakes.

**Test.** `test_proved_times.py`: `test_a_computer_that_has_just_taken_back_its_vouch_sends_its_frames_in_time`.

**Wrong guess.** The find blamed the version of the void frame. That was raised in time; the lost beat was sleep.

**Left.** With no clean mailbox, parts can still swap. That costs one void frame and one slower frame, which the analysis does not count.
`test_parts_that_find_no_clean_mailbox_beat_no_bound` looks for a run that this takes past its bound, on senders whose mailboxes are all in use, and finds none. That is a search, and no proof.
