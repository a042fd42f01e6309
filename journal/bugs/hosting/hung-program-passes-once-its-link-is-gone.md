# hung-program-passes-once-its-link-is-gone: nobody timed a process without a link

**Found by** a test of the link's fixes (a model that did not write the code), at 7a4481fc.

**How it showed.** A program that hung and then lost its connection, or that called `exec`, gave status 0.

**Cause.** A process that had vanished in its turn was neither restarted nor timed, and its launcher's last `SIGKILL` passed for one from outside.

**Fix.** The stall limit applies to it anew, through its launcher's probes, here too. If the run ends first, it is a `hang` once its time to exit is up.

**Cost.** Such a hang takes up to two stall limits to be named.

**Test.** `test_returning_links.py`: `test_a_hung_program_is_blamed_though_its_connection_is_closed`, `test_a_program_that_sheds_its_link_and_lives_on_is_blamed`.
