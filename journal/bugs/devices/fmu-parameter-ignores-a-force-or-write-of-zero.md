# fmu-parameter-ignores-a-force-or-write-of-zero

**Found by** a tester (a model), at eebc6c1a. Its input is `shared/bugs/fmu-parameter-ignores-a-force-or-write-of-zero`.

**How it showed.** A thruster's efficiency that was forced to 0 stayed 0.9. After another force it fell to 0 for good.

**Cause.** The bus and the plant both took every input to rest at 0, and passed on only changes.

**Fix.** The plant tells the bus each input's resting value. For a parameter that is the vehicle file's, or else the description's start value, since FMI 2 allows no read before initialization.

**Cost.** None.

**Test.** `test_a_parameter_has_its_own_value_before_and_after_a_force`, `test_a_force_reaches_a_parameter_and_from_time_0_its_initialization`.
