# refill-slows-with-many-restarts

**Found by** a test of the disks and durability (a model that did not write the code).

**How it showed.** A log of 400 eras was refilled at a third of the pace of one era's.

**Cause.** There was room for 16 needs, and every era is one. After each 16 came a census of the whole log.

**Fix.** There is room for 128, which gives three quarters of the pace. That only puts off the quadratic cost. Merging needs
across eras gained nothing.

**Cost.** 3.5 kB on each computer.

**Test.** `test_refill_pace.py`: `test_a_log_of_many_eras_is_not_counted_again_and_again`.
