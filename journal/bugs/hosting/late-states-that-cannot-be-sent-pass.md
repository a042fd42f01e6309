# late-states-that-cannot-be-sent-pass

**Found by** a tester of that fix (a model).

**How it showed.** States that differed after the end still passed, if the programs were started by hand or ended with `_exit(kestrel_finish())`.

**Cause.** [The first fix](c-states-that-differ-at-the-end-pass.md) sent them only from an exit handler, and only printed an error if the bus was gone.

**Fix.** `kestrel_finish` sends them too, and states that cannot be sent fail the program. A C++ program that has failed in mid-run keeps no late states, since it waited until the run ended to send them.

**Cost.** A sound program that is started by hand, and gives states after the end, now exits with 2.

**Test.** `test_last_states_are_never_dropped_in_silence`.
