# A submit used another run's stand-ins

**Found by** the system tests, in one full run of three.

**How it showed.** A pooled vehicle was lost for using files that its program never touched.

**Cause.** The worker's folder lay in the submitter's working directory. A second command looked there for files that need decoys, followed the vehicle's stand-ins, and reached its limit before the bait.

**Fix.** The invariant is that *Kestrel never looks into a run's working copy on behalf of another job*. The search for decoys passes such folders by, as the plan of a copy does.

**Test.** `test_such_a_vehicle_flies_on_while_only_the_servers_forget_it`, which shows it only now and then.
