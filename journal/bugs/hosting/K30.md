# K30: without `ptrace`, a stopped node stopped bus time

**Found by** its author, and listed as a limit of 0.4.0.

**How it showed.** After `kill -STOP`, nothing moved until `SIGCONT`.

**Cause.** The node has to finish its turn, and only `ptrace` was used for that.

**Fix.** After 1 s the bus continues the node for that turn and stops it again, so the stop is a `pause`.

**Cost.** There, a `SIGCONT` that comes during that one turn is undone, and has to be sent again. No order of signals avoids it
([outside-signals](../../outside-signals.md)).

**Test.** `test_lost_links.py`: `test_a_stop_is_a_pause_where_ptrace_is_forbidden`.
