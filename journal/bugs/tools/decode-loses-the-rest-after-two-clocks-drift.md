# decode-loses-the-rest-after-two-clocks-drift: one lost copy cost the rest of a capture

**Found by** a tester, a model that did not write the code, at 6bbe4ed3. The fix of `decode-invents-a-clock-skew` had caused it.

**How it showed.** Two adapters' clocks differed by 50 ppm, and the vehicle was off for 60 s. The second then lost one frame, and the logs were merged by time. `decode` gave as few as 577 of 1,221 deliveries, although the first log was whole.

**Cause.** A step of over 2 ms in the skew took 128 equal frames, however long ago the skew was measured. The loss broke that run, so both copies of each earlier frame were passed on.

**Fix.** The allowance grows by 200 ppm of the time since the skew was measured. That also cures the deliveries lost after one bus was down for 30 s.
On 250 runs in 14 kinds of capture, with short outages only, the counts of deliveries, shifted times and remarks are as before.

**Cost.** After a long outage, a series that is sent once on each bus within that allowance can pass for a skew. No run has shown it.

**The same kind.** The whole decode was lost where the clocks were 5 ms or more apart, and the second adapter began amid the hellos and lost a fifth of its frames.
No run of six was at hand, so a hello was paired with its own repeat. Until the skew is known, a shorter run now counts if it has a frame that does not recur.
Of 430 random captures, 7 are decoded clearly better for it. The tester's sweep reported none as worse.

**Tests.** `test_decode_times.py`: `test_clocks_that_drift_while_the_vehicle_is_off_cost_no_delivery` and `test_a_lossy_adapter_that_begins_amid_the_hellos_costs_no_delivery`.
