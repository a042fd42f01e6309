# fleet-resume-overwrites-the-users-files-through-a-link

**Found by** a model tester.

**How it showed.** A resume replaced the user's `../results/boots.txt`. A program's folder named `parent` was restored above the working directory.

**Cause.** Files were restored through the copy's links, and `parent` had two meanings.

**Fix.** The restore follows no link. If the programs have a `parent`, a note names another folder for `..`.

**Cost.** None.

**Test.** `test_every_kind_of_change_is_the_runs_own_and_is_kept`, in `tests/system/tools/test_working_copies.py`, and `test_the_files_of_a_fleet_of_0_8_0_are_resumed`.
