# outside-kill-before-a-scripted-crash-goes-unnoticed

**Found by** a tester, a model that did not write the code, with outside-kill-of-a-restarting-program-goes-unnoticed.

**How it showed.** A campaign and a pooled fleet passed, although their program failed in every undisturbed flight. It was killed from outside in its last turn before a scripted crash or power cycle,
or while it loaded for the restart. Nothing noted that, so the run was not repeated.

**Cause.** A death was noted only when the news of it was read, and a scripted kill cleared that news first. A restart that brought no process was noted only after Ctrl-C.

**Fix.** Every end of a life goes through one call, which now notes a process that does not answer its last turn. Every restart that brings no process is noted, unless the program's own failure explains it.
That also covers a launcher that dies while all its nodes are off.

**Cost.** A run in which a scripted restart finds no launcher now has a replay command that is marked `inexact`.

**Test.** `test_a_kill_beside_a_scripted_fault_hides_no_failure`. `test_a_program_that_cannot_load_again_has_failed_by_itself` is its control.
