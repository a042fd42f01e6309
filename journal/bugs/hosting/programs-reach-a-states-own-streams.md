# Programs could submit on a state's own streams, and fetch them (closed)

**Found by** model testers, at 0.8.0.

**How it showed.** A C++ program that sent on every stream of its node forged receipts. The disks then dropped what a rebuild needed.
After a resume had removed the only state, fetches gave its checkpoints, in C as stream -1. C's table of streams also listed a second gateway's copies.

**Cause.** Only `Replicas` hid those streams, and it is there only while the vehicle has a state. Nothing guarded a submit.

**Fix.** The invariant is that only declared streams cross the public interface. `ApplicationHost` now hides and refuses a state's streams until `Replicas` claims them, and that then does the same for the program behind it.
Names are looked up only among declared streams. Firmware that is no replica no longer needs an empty `Replicas`.

**Cost.** One virtual call in `Host`.

**Test.** `test_a_program_cannot_use_a_states_own_streams_even_once_it_is_removed`, in [`test_true_state.py`](../../../tests/system/state/test_true_state.py).
