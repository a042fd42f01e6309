# checker-lets-every-gateway-wait-for-a-deadline

**Found by** the second reader of the changed tests (a model).

**How it showed.** With a deadline of 400 ms, a history passed in which a standby claimed nothing for 200 ms. So did one in which a gateway that could not write held a reading back for 330 ms. The limit had been 80 ms.

**Cause.** A gateway came to wait for a reading's deadline where either gateway sends other messages that are as urgent. The checker was given that time on every vehicle, and for one wait that of the slowest class.

**Fix.** It grants the reading's own deadline, and only on such vehicles.

**Cost.** None.

**Tests.** `test_a_standby_must_claim_within_four_removal_times` and `test_a_mute_gateway_holds_a_reading_back_for_four_removal_times`. Both fail without the fix.
