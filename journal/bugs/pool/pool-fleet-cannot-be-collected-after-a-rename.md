# pool-fleet-cannot-be-collected-after-a-rename

**Found by** a tester, a model that did not write the code.

**How it showed.** The same command could not follow its pooled fleet once a program or a sent file had gone, or the vehicle file was half edited.

**Cause.** It loaded its inputs before it looked at the job in `--out`.

**Fix.** If they no longer make a job, and these very words began the fleet, it names the flaw and follows the saved job.

**Cost.** None.

**Test.** `test_pool_records.py`: `test_the_same_command_collects_its_fleet_although_an_input_has_gone`.
