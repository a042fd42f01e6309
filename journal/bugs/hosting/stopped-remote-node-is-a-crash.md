# stopped-remote-node-is-a-crash

**Found by** a reading of the manual against the interface (a model that did not write the code).

**How stopped-remote-node-is-a-crash showed.** `kill -STOP` of a node on a rig held the bus for 5 s, and was recorded as a `crash`. The interface says `pause`.

**Cause.** A stopped node has to finish its turn, and only the bus could step one ([outside-signals](../../outside-signals.md)).

**Fix.** The bus asks the launcher to step it, and learns of the `SIGCONT` from its probes. The launcher is the parent too, so a stepper no longer collects its child's exit status.

**Cost.** Three more notices on the link. A stop that is shorter than a probe's 0.1 s only makes the bus wait. A node that has no launcher still counts as crashed after 5 s.

**Test.** `test_remote_stops.py`.
