# every-inject-rewrites-all-earlier-ones

**Found by** a stress test of 0.5.0 (a model that did not write the code).

**How it showed.** After 1,500 injections `check` took 7.5 s, and the replay command was too long to run.

**Cause.** Each injection appended the whole replay command to the record again.

**Fix.** A journal of injections, and a command that stops changing once it names the folder. See [replaying a run](../../replaying-a-run.md).

**Test.** `test_each_injection_is_stored_once_and_the_command_stays_short`, in `tests/system/hosting/test_replay_command.py`.
