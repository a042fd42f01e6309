# shy-majority-stands-for-one-fork

**Found by** a tester (a model that wrote none of the code), and by the adversary.

**How it showed.** Within the bound, an attitude message of Kestrel-9 took 23.9 ms after four short pauses and one cut, and 21.4 ms after two cuts and a flipped ACK slot.

**Cause.** A shy computer stood if a vouch differed and none matched. But the correct computers can all be shy at once. Each took the others' silence for a sign of its own fork, so all stood, and the log needed a carry.

**Fix.** The invariant is that no computer gives its vote up while a majority has its log. It [shows that log first](../../a-majority-never-waits.md), and does not doubt a log that has another's vouch. The two take 1.46 and 1.78 ms.

**Tests.** `short-pauses-hold-attitude` and `flipped-ack-slot-holds-attitude` in `tests/cured_bugs`, `test_attitude_waits_for_no_minority`, `test_a_computer_whose_log_has_a_vouch_is_not_made_shy_by_a_lost_acknowledgement`, and the model `shyness`.
