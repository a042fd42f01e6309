# ctrl-c-at-start-splits-the-earlier-runs

**Found by** a tester (a model), at eebc6c1a.

**How it showed.** One Ctrl-C as a fleet began left some earlier vehicles in `earlier/001` and the rest in place. A resume then started the moved ones with empty logs. It is also the second half of K78.

**Cause.** A move is many renames or copies, and only an exception undid it.

**Fix.** A synced note in the folder names the shelf for as long as the move lasts. Every command that is given the folder, or one of its vehicles, first brings that shelf back. One that is given the shelf is refused.
The way back keeps no state: files are copied under a draft's name, a file that is at both places must have the same bytes, and links are absolute on the way.

**Considered.** Catching the signal leaves a kill and a power cut, and makes Ctrl-C wait for a long copy. Finishing the move would not give the `--resume` that follows its run.

**Cost.** Four more syncs of a folder for each move.

**Test.** `test_a_move_that_is_killed_at_any_step_is_undone_by_the_next_command`.
