# pool-fleet-cannot-be-collected-after-any-edit-beside-its-program

**Found by** a tester, a model that did not write the code.

**How it showed.** After an edit of an unused script, or with its log in a `--send` folder, the same command called its own fleet another.

**Cause.** It knew its job only by hashing the files afresh.

**Fix.** `--out` keeps the job and copies of its files. The same words, or the same options, follow that job and name what has changed. They can also send it again if the servers lose it.
After a cancellation an edit still begins a new fleet. `pool fetch` and `report` reach a vehicle that has landed and is uncollected, and a command's own output no longer travels.

**Cost.** Up to 1 GiB more in `--out` during the flight. A campaign whose files have changed is still another job, since its seeds can be run again.

**Test.** `test_pool_records.py`: `test_the_same_command_follows_its_fleet_and_sends_it_again_after_an_edit`.
