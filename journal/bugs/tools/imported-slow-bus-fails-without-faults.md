# imported-slow-bus-fails-without-faults: life-signs filled an imported 125 kbit/s bus

**Found by** a tester, a model that did not write the code, in 0.4.0.

**How it showed.** A file with 16 nodes and 3% load ran at 100%, and broke Recovery with no fault.

**Cause.** `import` left `removal_ms` at 20, which is 2,500 bit times there.

**Fix.** Below 1 Mbit/s it writes the whole milliseconds of 20,000 bit times, with a remark. The warning about a full bus names `removal_ms` too.

**Cost.** Such a vehicle removes a failed node later: 160 ms at 125 kbit/s.

**Test.** `test_dbc_forms.py`: `test_a_slow_bus_is_not_filled_with_life_signs`.
