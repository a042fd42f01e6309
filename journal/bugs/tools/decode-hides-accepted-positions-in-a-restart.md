# decode-hides-accepted-positions-in-a-restart: a restart hid 13 accepted positions

**Found by** a tester, a model that did not write the code, in 0.4.0.

**How it showed.** The remark gave a jump from 1043, although the log went on to 1056.

**Cause.** A founding was taken for proof that the old era ended where the listener stood. A computer that was away can confirm more.

**Fix.** The remark says from where positions may be missing, as for any other gap, also if the capture ends there. The listener still lacks them: it delivers only what it has seen confirmed.

**Cost.** None.

**Test.** `test_decode_times.py`: `test_a_restart_does_not_claim_that_the_old_era_ended_where_the_listener_stood`.
