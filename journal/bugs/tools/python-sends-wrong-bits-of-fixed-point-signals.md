# python-sends-wrong-bits-of-fixed-point-signals

**Found by** a tester of the clients (a model), at 54b18277.

**How it showed.** A time of 32.32 bits went out 44 steps low, so its seconds were one too few.

**Cause.** A wide signal's scale was taken as its shortest decimal, which for 2^-24 is not its value.

**Fix.** Of the decimal and the double, the one with the smaller numerator is taken.

**Cost.** None.

**Test.** `test_python_packs_a_fixed_point_time_exactly`.
