# disk-stays-unwritten-after-the-locks-return

**Found by** the author (a model) of the disk locks, and listed as K42.

**How it showed.** A computer that started while no lock could be had wrote nothing until its next restart.

**Cause.** Another life might have written meanwhile, so it never tried again.

**Fix.** Each write tries again, and keeps the lock only if the newest segment's number, size and time are as they were at its start.

**Cost.** None. Nodes in the bus process take their locks once, just after the run has checked that it can.

**Test.** `test_it_writes_again_once_the_locks_return_unless_another_has`.
