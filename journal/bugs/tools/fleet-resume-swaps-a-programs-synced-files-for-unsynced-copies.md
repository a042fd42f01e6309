# fleet-resume-swaps-a-programs-synced-files-for-unsynced-copies

**Found by** a model tester.

**How it showed.** A file that a program had synced was empty after a resume and a power loss.

**Cause.** Neither the restored copies nor the list of copies was synced. With an empty list, all of a flight's files were deleted.

**Fix.** At every moment one synced place has all the changes: the copy while its list is there, and then `kept`. With an unreadable list, every file counts as changed.

**Cost.** Some syncs at each start and end of a vehicle with programs.

**Test.** `test_a_resume_syncs_what_it_restores_and_what_it_keeps`, in `tests/system/tools/test_working_copies.py`, and `test_the_files_of_a_fleet_of_0_8_0_are_resumed`.
