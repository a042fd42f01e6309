# killed-bus-forgets-program-failures

**Found by** a test of the operator's tools (a model that did not write the code).

**How killed-bus-forgets-program-failures showed.** A killed bus lost every program failure of its part, and the resumed run passed.

**Cause.** Only the record's end had them.

**Fix.** The first 16 go into an info chunk as they happen, and the reader passes on those of parts that have no end.

**Cost.** A synced write for each.

**Test.** `test_a_killed_bus_keeps_the_failures_of_its_programs`, in `tests/system/hosting/test_program_failures.py`.
