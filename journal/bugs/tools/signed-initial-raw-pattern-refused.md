# signed-initial-raw-pattern-refused: a signed `initial_raw` of 128 was refused

**Found by** a tester, a model that did not write the code, in 0.4.0.

**How it showed.** Status 2, although docs/signals.md allows a bit pattern.

**Cause.** Labels and `when` were converted, and the initial value was not.

**Fix.** It is converted as it is read.

**Cost.** None.

**Test.** `test_dbc_forms.py`: `test_a_signed_initial_value_may_be_its_bit_pattern`.
