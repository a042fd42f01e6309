# wrong-plan-kills-a-node-at-the-stream-limits

**Found by** a model tester.

**How it showed.** On a vehicle with 2,000 streams, or 255 urgent ones, the fault `wrong_plan` killed its node, and the run blamed that node's program.

**Cause.** The simulator made the other plan by adding a stream, whatever room was left.

**Fix.** If that plan is refused, for any limit, the other plan has another name for a node instead. Names are in the fingerprint.

**Cost.** On such a vehicle the two plans have the same identifiers, so the fault tests less.

**Test.** `test_a_vehicle_with_the_most_streams_can_have_a_wrong_plan`.
