# used-disk-swapped-in-mid-run

**Found by** a test of the operator's tools (a model that did not write the code), at 48a7129e.

**How used-disk-swapped-in-mid-run showed.** A disk of another run, put in while its computer was down, was replayed as final and copied by the refill.

**Cause.** A mark was compared only as a part began or a launcher attached.

**Fix.** `DiskGuard` looks before every start of a computer, and marks the disk. With a wrong one the computer stays off. Starting it blank was rejected: a sound disk
that was copied without its mark would then be thrown away. Such a disk is held against the record, or on a rig waits for the launcher to attach again.

**Cost.** One small read at each start.

**Test.** `test_swapped_disks.py`.
