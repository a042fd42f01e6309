# proved-vehicle-refused-with-loose-clocks

**Found by** a model that did not write the code, at 59ef98c9.

**How it showed.** Proved vehicles refused messages without a fault, at 7,000 ppm or with `disk_sync_ms = 600`.

**Cause.** Releases follow vehicle time, and were metered on the sender's crystal with a fixed 1%. A sender had receipts for one second, whatever its disks took.

**Fix.** The meter allows for both crystals as well, and for a step of the clock. Receipts last for five syncs if that is longer. The analysis counts the step as jitter of the slower streams too.

**Cost.** More memory with syncs of over 200 ms. Kestrel-9's calm figure for control rose from 9.15 to 9.75 ms.

**Test.** `test_proved_times.py`: `test_loose_clocks_refuse_nothing` and `test_slow_disks_refuse_nothing`.

**What failed.** The crystals alone left one refusal in 20 runs with a period of 1 ms, where one correction of the clock is longer than the meter's two frames of room.
