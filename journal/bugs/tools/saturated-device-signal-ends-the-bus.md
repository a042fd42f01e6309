# saturated-device-signal-ends-the-bus

**Found by** a tester of the clients (a model), at 54b18277.

**How it showed.** A plant output of 1e30 on a scaled signal of 64 bits ended the bus process.

**Cause.** The value was clamped, and then rounded to one step past the range.

**Fix.** The raw value is clamped.

**Cost.** None.

**Test.** `test_a_simulated_device_saturates`.
