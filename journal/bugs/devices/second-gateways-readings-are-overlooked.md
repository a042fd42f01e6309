# Triggers, captures and the link overlooked the second gateway's readings (closed)

**Found by** model testers, at 0.8.0.

**How it showed.** With the first gateway dead, a trigger on a device's stream never fired, `--around` never reached it and `--why` did not find it. A capture called the copies silent.
`kestrel link` took a copy's name, or a retired node's, and sent nothing.

**Cause.** The second gateway has a stream of its own for each reading. Each of these compared that stream's number or name with the declared one's.

**Fix.** The invariant is that a reading counts under its declared stream, whichever gateway submits it: see `Vehicle::counts_as`. Where the history is searched, a copy's own name selects that gateway's alone.
The link refuses a name that can have no packets.

**Cost.** None.

**Test.** [`test_second_gateways_readings.py`](../../../tests/system/devices/test_second_gateways_readings.py), and `test_a_link_refuses_a_name_that_has_no_packets` in [`test_stream_numbers.py`](../../../tests/system/ground/test_stream_numbers.py).
