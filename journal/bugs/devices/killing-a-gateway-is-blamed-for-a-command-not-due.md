# killing-a-gateway-is-blamed-for-a-command-not-due

**Found by** a tester (a model that did not write the code), at 0ca75c54.

**How it showed.** About one kill of the active gateway's process in seven broke `command-not-due`.

**Cause.** A kill from outside is dated by the node's last turn, and the command that this turn loaded goes after that. The checker had forgotten it at the crash.

**Fix.** It keeps the first command that was due, until the node restarts.

**Cost.** A gateway that a scenario crashes could likewise send that one command unseen.

**Test.** `test_a_killed_gateways_controller_may_send_one_command_that_was_due`.
