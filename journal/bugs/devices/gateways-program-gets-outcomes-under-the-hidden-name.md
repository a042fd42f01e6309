# gateways-program-gets-outcomes-under-the-hidden-name

**Found by** a tester (a model that did not write the code), at eebc6c1a. Its input is `shared/bugs/gateways-program-gets-outcomes-under-the-hidden-name`.

**How it showed.** After a takeover, the second gateway's program got `on_accept` for `speed@gw-b`.

**Cause.** The gateway passed every outcome on to the program behind it.

**Fix.** It keeps the outcomes of its own submits.

**Cost.** A gateway's program that counted readings by their accepts must count their deliveries.

**Test.** `test_a_gateways_program_gets_no_outcome_of_a_reading`.
