# The export of an old vehicle was called late

**Found by** a model tester.

**How it showed.** With a pulse line and an `age_s`, `decode` called every punctual message of an export late.

**Cause.** `decode` takes an export's timestamps for the pulse line's time, but they counted from the start of the run.

**Fix.** Such an export's timestamps include the age. Other exports keep theirs, since `decode` reads their time off the bus. Past three years an export looks like a bench's capture, and `late` is `null`.

**Test.** `test_the_export_of_an_old_vehicle_with_a_pulse_line_is_not_late`.
