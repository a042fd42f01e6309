# pytest-passes-when-the-vehicle-never-ran: a refused run passed a test that never waited

**Found by** a test of the clients (a model that did not write the code), at 59ef98c9.

**How it showed.** A vehicle file with a typing mistake gave "1 passed".

**Cause.** Leaving a `Simulation`'s block looked only for status 1.

**Fix.** It waits until the run answers or ends, and then raises for any status but a clean end or its own interrupt.

**Cost.** Leaving the block waits for the first view.

**Test.** `test_dying_programs.py`: `test_a_test_that_never_waits_still_learns_that_its_vehicle_was_refused`.
