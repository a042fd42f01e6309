# leave-and-power-cycle-in-one-instant

**Found by** a tester of resumed runs (a model), as a lead.

**How it showed.** With a `leave` and a `power_cycle` both at time 0, `check` reported `leave-refusal` for a message of the node's next life.

**Cause.** A leave is recorded after its node's lines of the same instant, and so is a crash that follows it. A power cycle went before them, so the node seemed to be leaving in its next life.

**Fix.** A power cycle keeps its place after such a leave. It costs nothing.

**Test.** `test_a_power_cycle_in_the_instant_of_a_leave_ends_it`.
