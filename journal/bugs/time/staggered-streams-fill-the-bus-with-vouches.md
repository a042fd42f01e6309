# staggered-streams-fill-the-bus-with-vouches

**Found by** a model tester.

**How it showed.** With no fault, 42 urgent streams at even offsets took 46% of a CAN FD bus, and their vouches the rest. Nearly every message was late, and `run` gave no warning.

**Cause.** Each stream made a tick with its neighbours, so the ticks formed a chain with no end, and each message got a round. The planner counted a third of those.
It also took ticks to wait for each other's rounds, which they never do.

**Fix.** The invariant: the planner counts the rounds that the computers make. A chain that reaches further than two frames is no tick. Each tick counts as a round, and a plan that those overstrain has no ticks. The bus is 64% full.

**A regression.** At first every long chain lost its ticks. A model tester found that a dense one, whose frames go back to back and do share a round, was then late. Such a chain keeps them, on a strained bus too.

**Cost.** Those messages wait to share a round: the slowest takes 4.2 of its 4.5 ms. No vehicle in `vehicles/` has another plan.

**Tests.** `test_their_vouches_do_not_fill_the_bus` and `test_a_dense_chain_keeps_its_one_round`.
