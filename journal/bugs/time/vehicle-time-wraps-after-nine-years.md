# vehicle-time-wraps-after-nine-years

**Found by** a tester (a model), at eebc6c1a.

**How it showed.** At 288,230,375 s every clock stood still, no timer fired again, and all promises were called held.

**Cause.** A reading has 50 bits of 256 ns, and was taken for the whole time.

**Fix.** The number of the lap inverts three bits of the reading's seal. Eight laps reach `kNever`, at 73 years. In the first lap the frames are as they were.

**Considered.** Taking the nearest lap to the node's own time leaves out a node that has none, and a snapshot does not reach one that sees a founding. Putting the lap in the marker's byte changes the stuffing of every run.

**Cost.** A node without a bound checks 11 bits of the seal, and not 14. It sets its clock by a later lap only once two readings agree.

**Tests.** `Clocks.GoOnThroughEachLapOfAReadingAndTellItToANodeWithoutTime`, and `test_a_run_goes_on_at_any_age` at 10 and 30 years.
