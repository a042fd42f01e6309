# last-states-vanish-with-the-environment

**Found by** a tester, a model that did not write the code.

**How it showed.** A program cleared its environment, and gave a wrong state after the run's end. The run passed.

**Cause.** The bus's address was read from the environment again at exit, and its absence was taken for a flatsat.

**Fix.** The address is kept from the start.

**No bug.** `kestrel_check_state` from another thread returns an error, as the manual says of every call.

**Cost.** None.

**Test.** `test_last_states_are_never_dropped_in_silence`, case `FORGETFUL`. The case `NO_BUS` now requires the states to be compared, and `NO_SOCKET` takes over its check of the message for those that cannot be.
