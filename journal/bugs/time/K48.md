# K48 (open)

**Found by** `kestrel adversary vehicles/kestrel-9.toml`.

**How it shows.** Attitude takes 3.75 ms of its 2, within the bound. That scenario has a stuck bus, wrong bits, and brief cuts of computers.

**Partly fixed.** Two of its causes were the gates': [K38](../membership/K38.md), where two cable cuts took 16 ms and now take 1.06, and [K49](../order/K49.md). The scenario that remains was not traced.

`test_kestrel_9_keeps_its_attitude_deadline_under_aimed_faults` holds one of the adversary's scenarios, at 3.46 ms, and is expected to fail.

**A shy computer.** A model that wrote stricter tests found that two cuts of 0.5 ms hold attitude for 4.9 ms on `long-messages`. A computer that has been cut off lets the others vouch first, and stood at the first vouch
that differed, although that was the wrong one. It now waits for the rest of the round, and attitude takes 0.8 ms. A computer that really has missed a frame stands 0.3 ms later.
Test: `test_a_computer_that_missed_nothing_in_a_cut_does_not_stand_for_anothers_fork`.

**The test's scenario, traced.** It now takes 3.9 ms. A computer babbles for 0.1 ms just after a submit, so that message goes as a stray. No round of vouches follows a stray, so it waits for the next beat, and a burst beside aimed flips holds that up for 1 ms.
A round for a stray that is still on time would cure this input. But every computer would have to wake for strays, and the analysis count a round for each, on a vehicle that has no room for one. It was not built.

**That scenario was a false alarm,** since its late message was the babbler's own. The bug remains: in `tests/corpus/time/attitude-behind-lost-frames` a correct sender's message takes 3.8 ms, and the test now holds that one too.
