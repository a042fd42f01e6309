# inject-at-a-flights-end-destroys-the-flight

**Found by** a tester, a model that did not write the code.

**How it showed.** An `inject` that reached a pooled vehicle as it ended had its flight deleted as disturbed.

**Cause.** A failed send to the ended vehicle closed the channel, and its last news with it.

**Fix.** Only a failed receive closes it.

**Cost.** None.

**Test.** `test_an_injection_that_comes_as_a_flight_ends_does_not_cost_that_flight`.
