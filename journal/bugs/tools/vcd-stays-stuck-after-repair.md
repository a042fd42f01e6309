# vcd-stays-stuck-after-repair: a repaired bus stayed dead in the VCD

**Found by** a tester, a model that did not write the code, in 0.4.0.

**How it showed.** After `repair` or `--resume`, the trace had none of that bus's frames.

**Cause.** An outage was drawn up to its `until`, which such a fault lacks.

**Fix.** Outages are collected, ended by a repair or a resume, and then drawn.

**Cost.** None.

**Test.** `test_export.py`: `test_the_vcd_shows_a_bus_alive_once_its_fault_is_over`.
