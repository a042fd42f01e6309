# error-before-the-first-view-flags-88-ms-late

**Found by** a tester of the clients (a model), at 48a7129e.

**How it showed.** With one node's transmitter broken from power-on, or 1% noise, Kestrel-9 flagged the 460 timely messages of its first 88 ms.

**Cause.** Time 0 is taken from the beat that makes the first view. A node that kept a failed attempt at that beat, and missed the retry, would have another time.
So after any error in the half beat before, the others claimed no bound, and had to wait for that node's lease to lapse.

**First fix.** Only an error since the log's last frame counts, since a node that kept an earlier attempt has another log. We took that to cure the broken transmitter. It was
the luck of three seeds: 32 of 200 power-ons still had the flags, and 5 of 200 under that noise.

**Fix.** A computer that has seen such an error holds its vouches, for a beat at most, and the first of them sends a marker and a reading at once. So the view is confirmed
together with a reading. That agrees with the beat's time at every node but one that kept a failed attempt, which has no bound until the next. Now 0 of those 400 have a flag.

**Cost.** After such an error the first view comes about 200 bit times later, and vehicle time is ahead of it by as much.

**What is left.** If that marker or its reading fails too and the beat runs out, or the computers have kept their time, the flags come as before: 3 of 200 power-ons at 125 kbit/s with 8% noise, which is beyond the bound.

| considered | why not |
| --- | --- |
| Take readings at once, after the view is confirmed. | They would give a second bound that may contradict that node's. |
| Give a wider bound. | That node's own `clock_error` would be false, and a needless flag is the lesser wrong. |
| Let that node suspect a gap before the confirming vouches. | An error in any of those would then cost all nodes their bound. |

**Tests.** `test_a_node_whose_frames_fail_from_power_on_costs_the_others_no_flags`, now on 24 seeds, `test_an_error_in_the_beat_that_makes_the_first_view_costs_no_flags` and
`Clocks.AReadingBeforeTheFirstViewIsConfirmedProvesAllButAFailedAttempt`.
