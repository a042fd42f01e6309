# pool-join-refuses-its-folder-after-a-kill

**Found by** CI, as a test that now and then ran into its time limit.

**How it showed.** `pool join` was killed and started again at once. In 6 of 24 runs on a busy machine it exited with "another `kestrel pool join` is using" its folder, and the fleet waited for a machine.

**Cause.** The worker is a forked process, which shares the folder's lock. The kernel takes a moment to end its threads.

**Fix.** `pool join` waits up to 10 s for the lock.

**Wrong guess.** We first blamed servers that an interrupted test run had left behind. The test hid the refusal, since it found "joined" in the earlier life's log.

**Cost.** A second `pool join` on a folder that really is in use takes 10 s to say so.

**Test.** `test_a_machine_joins_again_while_its_killed_worker_still_holds_the_folder`. `test_a_folder_arrives_whole_although_its_machine_has_torn_it_and_a_name_is_not_utf8` then passed 24 runs of 24.
