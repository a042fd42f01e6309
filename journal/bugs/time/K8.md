# K8: bounds that assumed few failures were shown as proved

**Found by** a model that did not write the code, reading the printed assumptions at 59ef98c9.

**How it showed.** Kestrel-9's control, telemetry and bulk were `ok` for the model `crashes`, but only if members failed at most twice in 500 ms. Bounds for fewer faults were also higher than those for more (telemetry 50.0 ms at k = 0, f = 1, and 45.8 at k = f = 2).

**Cause.** A class that missed its deadline got a second bound under that assumption, in the first one's place.

**Fix.** A bound is always for the whole model. The other figure is printed apart, as not proved. The analysis now also counts a starved refill's census and share. The table in `docs/proving.md` had three cells that no stated vehicle gave; its vehicles are now stated, and a test checks each cell.

**Cost.** At k = f = 2, only Kestrel-9's attitude and removal are proved. Control has 11.4 ms, telemetry 68, and bulk no bound. At f = 0 all is proved. Of 200 generated vehicles 130 are proved, where 143 were.

**Test.** `test_proved_times.py`: `test_a_time_that_needs_members_to_fail_seldom_is_not_shown_as_proved` and `test_the_manuals_table_of_what_can_be_proved_is_exact`, with `monotony_test.cpp`. `test_every_class_of_kestrel_9_is_proved_however_often_members_fail` is an expected failure.

**Why Kestrel-9's proof cannot be kept.** Recovery lets 45 nodes fail and return every 145 ms. A removal takes 0.27 ms and a join 0.12, which is 12% of the bus, and
the calm load is 97.5% already. Without the removal's own round, joins take 4% and the shorter cycle of slots 1.5%, which is still too much. Control misses a beat by its third removal in a row. Crediting the dead
node's slot does not help, since two computers and a goodbye have none.

**Found on the way,** by searches of the new bounds: a computer that crashed before its first sync was taken to have lost its disk, so its refill pressed, and bulk took up to 1.5 times its bound.
A disk that had no time to sync no longer counts as lost (`test_a_computer_that_crashes_before_its_first_sync_has_lost_no_disk`).

**Still left out.** The refill of a lost disk has no limit on what it takes from the most patient data. `analyze` names it among the faults that it does not cover.

**What failed.** While a refill pressed after a second without an idle bus, 95 of 200 were proved, since free time may come in single frames. It now presses only when none of its parts has passed for so long.
