# foreign-frame-begins-a-dispute-that-computers-sleep-through

**Found by** `test_one_clients_backlog_does_not_hold_up_anothers_frame`, which failed in some runs, by the instant of its Ctrl-C. A model traced it.

**How it showed.** On `nodes-3`, a socketcand client sent empty frames. If the run ended just after a batch of attitude messages, those took 3.3 ms. With 42 such ends it happened 16 times.

**Cause.** A foreign frame that ends while a round waits for objections begins a dispute, since a babbler may have held one up. With prompt hardware only an empty frame is short enough.
Its topic was `routine`, so the two computers that had just vouched slept on, and sent no assent until the next urgent message or beat.

**Fix.** The invariant is that whatever begins a dispute ends every sleep. A foreign frame is now an alarm, as an objection is. None of the 42 is late now.

**Cost.** A node wakes for each foreign frame.

**Test.** `test_an_empty_frame_just_after_the_last_vouches_costs_no_deadline`.
