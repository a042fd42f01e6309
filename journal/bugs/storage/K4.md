# K4

**Found by** a reading of the manual against the interface (a model that did not write the code).

**How K4 showed.** A bus that was started again without `--resume` made every launcher erase its disks.

**Cause.** `claim_disks` removed the disks of any run but the one that greeted it, and the bus erased its own record.

**Fix.** Both set the earlier run aside in `earlier/NNN`, and say so. A launcher that meets that run again fetches its disks back.

**Cost.** Folders grow until the user removes `earlier/`. A launcher offers only its last 16 earlier runs by itself, since a greeting is limited to 64 KiB.

**Test.** `test_a_bus_that_forgets_to_resume_costs_the_launchers_nothing`, in `tests/system/storage/test_stored_data.py`.
