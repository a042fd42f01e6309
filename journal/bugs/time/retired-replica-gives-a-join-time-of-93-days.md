# A retired first replica gave a join time of 93 days (closed)

**Found by** a model tester, at 0.8.0.

**How it showed.** `analyze` said that a checkpoint takes 0.0% of the bus, and that a joiner is in step within 93 days.

**Cause.** The first replica's stream stood for the state's load and times, and a retired stream is laid out with a period of an hour. So the plan left the checkpoints out too.

**Fix.** `Vehicle::stream_of` gives the first that is not retired, and all of those use it. It costs nothing.

**Test.** `test_a_retired_first_replica_changes_no_figure`, in [`test_stream_numbers.py`](../../../tests/system/ground/test_stream_numbers.py).
