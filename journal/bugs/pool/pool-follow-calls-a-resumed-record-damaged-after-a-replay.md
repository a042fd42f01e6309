# pool-follow-calls-a-resumed-record-damaged-after-a-replay

**Found by** a tester, a model that did not write the code.

**How it showed.** `history --follow` of a resumed vehicle said that its record was damaged once the vehicle had moved.

**Cause.** The mirror told copies apart by their first bytes, which all copies of a resumed vehicle share.

**Fix.** It also begins again when the folder is another.

**Cost.** None.

**Test.** `test_pool_workers.py`: `test_a_resumed_vehicle_is_followed_through_its_machines_death`.
