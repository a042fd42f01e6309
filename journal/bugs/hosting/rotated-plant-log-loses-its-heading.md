# rotated-plant-log-loses-its-heading

**Found by** a tester (a model), as a lead at eebc6c1a.

**How it showed.** After `plant.csv` was rotated, the plant's plots were empty.

**Cause.** The rows went on into the renamed file, or into an emptied one that had no heading.

**Fix.** A file that is gone or empty is begun again.

**Cost.** One `stat` for each row.

**Test.** `test_a_rotated_log_begins_again_with_its_heading`.
