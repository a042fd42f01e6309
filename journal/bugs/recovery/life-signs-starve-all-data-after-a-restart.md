# life-signs-starve-all-data-after-a-restart

**Found by** a test of the core's order and membership (a model that did not write the code).

**How it showed.** With 40 nodes at 250 kbit/s, one restart stopped all data for good.

**Cause.** Removal in 20 ms makes a beat of 1,000 bit times, and each quiet node must be heard every second beat. Three vouches of about 90 bits and
18 life-signs of about 50 are 1,170. The few gaps went to a joiner that never got in.

**Fix.** `run`, `bus`, `fleet`, `campaign` and `plan` refuse a vehicle whose beats and life-signs alone need the whole bus. They name the least
`removal_ms` that leaves a fifth of it free. Stored runs still open.

**Left.** From about 92% such a vehicle runs, but rejoins and deadlines are late, and `analyze` does not prove it.

**Test.** `test_a_vehicle_whose_life_signs_fill_the_bus_is_told_what_would_work`.
