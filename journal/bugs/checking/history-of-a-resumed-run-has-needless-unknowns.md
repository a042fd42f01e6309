# history-of-a-resumed-run-has-needless-unknowns

**Found by** a tester (a model) as a lead, and then in 3 of 400 drawn runs of three parts.

**How it showed.** `check --history` called `unknown`s needless that `check` of the folder excused. It needed neither stock adapters nor f = 0.

**Cause.** A part's last outcomes have the time of the next resume. Faults go first within an instant, so that resume had already ended the pause which excused them.

**Fix.** From the end of a part on, the faults of that instant keep their place in the file. The same runs showed a finished part called unfinished, if the next amended its info at once. That is mended too.

**Also seen.** A disk that a scenario empties, and whose computer returns only in the next part, makes the replay `inexact` without need.

**Cost.** None.

**Tests.** `test_a_parts_last_lines_are_judged_ahead_of_the_resume_in_a_history`.
