# one-swap-after-a-restart-makes-control-late

**Found by** a tester, a model that did not write the code. The refill's third rank caused it.

**Showed:** a computer restarted with its disk, and then one other disk was swapped. Control took 16.9 ms for 10.

**Cause:** two disks lacked the entries of that absence, so the refill overtook: in one vehicle although three disks held them, and in the other only to gain a lead.

**Fix:** it overtakes only for entries that at most f+1 disks hold. It takes a lead only once more than f disks have lost them, or after a restart of the group.

**Cost:** none on 250 plans of swaps. Overtaking only at f copies lost three more. A real debt on a last copy still costs deadlines.

**Test:** `test_one_swap_after_a_restart_costs_no_deadline`.
