# An oversize state is silent in firmware (open)

**Found by** a model tester, by reading. It is a regression of [78e1e306](state-that-outgrows-its-bytes-stops-all-replicas.md).

**How it showed.** By reading only.

**Cause.** `Replica::give_up_checkpoint` tells through `Host::check`, which `firmware::Runner` leaves empty. The runner cannot trap there, since programs' own checks are documented to do nothing.

**To try.** `__builtin_trap()` in that function's firmware branch restores 0.8.0, but stops all replicas again. A callback to the program would tell and fly on.

**Test.** None.
