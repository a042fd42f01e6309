# repair-ends-two-babbles: the record ended a fault that went on

**Found by** a campaign, at seed 796720108.

**How it showed.** A computer had two babbles, and a `repair` on bus b ended one. The checker then blamed the protocol for not letting it rejoin.

**Cause.** Both are recorded on both buses, and a `repair` line ends every fault that looks alike. A real pause or failing disk could be confused with an injected
one in the same way. Also, a babbler stayed silent after a later babble or pause had ended, although the record said that it babbled.

**Fix.** After any line that ends faults, those that go on are recorded again. The latest babble that is in force sends whenever its node is not paused.

**Cost.** None.

**Test.** `test_repairs.py`: `test_a_babble_that_outlasts_the_repair_of_another_is_still_recorded` and `test_a_babble_goes_on_when_a_later_fault_ends`.
