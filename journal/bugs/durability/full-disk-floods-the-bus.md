# full-disk-floods-the-bus

**Found by** a test of the disks and durability (a model that did not write the code).

**How it showed.** One full disk, with 1 ms syncs, made Kestrel-9 refuse 772 messages in 4 s.

**Cause.** While any disk failed, all announced after every sync, which took 18% of the bus.

**Fix.** They do so only while no more than f+1 disks work, and otherwise every 12,000 bit times. That takes 3%.

**Test.** `test_refill_pace.py`: `test_one_full_disk_costs_no_deadline`.
