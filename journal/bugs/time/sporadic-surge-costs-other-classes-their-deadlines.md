# sporadic-surge-costs-other-classes-their-deadlines

**Found by** a tester (a model that wrote none of the code).

**How it showed.** Thirty streams with a `period_ms` of 20 and a `min_gap_ms` of 4 surged tenfold. Telemetry took a second, and punctual attitude messages were flagged.

**Cause.** The intake metered a sporadic stream by its least gap alone, and the plan has room only for its mean.

**Fix.** A stream that has certainly exceeded its rate is held to its mean. That restores the rule that one which sends too fast cannot delay the others. [The options](../../limits-of-load.md#a-surge-of-sporadic-streams) have the figures and the cost.

**Test.** `test_a_surge_of_sporadic_streams_costs_no_other_class` and `throttle_test.cpp`.
