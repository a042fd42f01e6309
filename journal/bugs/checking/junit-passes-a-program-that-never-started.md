# junit-passes-a-program-that-never-started

**Found by** a tester of the clients (a model), at cb807c0b.

**How it showed.** A program's rig never came to `kestrel bus`. JUnit passed the case `program`, and the summary said nothing. A retired node's program passed too,
in runs and campaigns.

**Cause.** The case looked for programs among the files that the vehicle names.

**Fix.** A part's end records the nodes that never started. The summary has `programs`, and lists those under `not_judged`, as does the last line. JUnit skips the case if any did not start.
A retired node's program counts as none. The exit status stays 0, since the interface keeps 1 for a breach or a failure.
The pytest plugin was suspected too, but `kestrel run` refuses a program that does not attach, and the plugin raises that.

**Cost.** None.

**Tests.** `tests/system/checking/test_untried_programs.py`: `test_a_program_whose_rig_never_came_is_not_judged` and `test_a_retired_nodes_program_does_not_pass`.
