# setup-lacks-venv-and-make: two steps of the manual failed on a bare Debian

**Found by** a tester, a model that did not write the code, in 0.4.0.

**How it showed.** `python3 -m venv` and `cmake -S ... -B` lacked their packages after `scripts/setup`.

**Cause.** Both were listed only for tests.

**Fix.** They are listed for building. No bare machine was used: apt's dependencies were followed.

**Cost.** Two more packages.

**Test.** `test_packages.py`: `test_setup_installs_what_the_manuals_commands_run`.
