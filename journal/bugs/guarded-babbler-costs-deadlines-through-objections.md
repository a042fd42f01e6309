# guarded-babbler-costs-deadlines-through-objections (open)

**Found by** a tester (a model), at cf302dd4. It is a regression from 0.6.0. The figures are the tester's.

**How it showed.** On `loop-rates`, a computer was off both buses for 0.5 ms, objected once, and then babbled its own frames behind its guardian.
Other nodes' 2 ms messages took 2.06 ms, or 2.37 ms in one process. In 0.6.0 they took 1.45 ms. Without the babble they are on time.

**Cause,** read but not traced. The guardian passes a repeated objection in every beat, and `Veto::on_objection` holds deliveries for each,
even if no vouch differs and the babbler has left the view.

**Why it stays.** It is the cost of [a fix that keeps wrong bytes out](guardian-holds-a-second-objection-and-wrong-bytes-are-delivered.md). No cure was tried.

**Test.** `test_a_guarded_babbler_that_repeats_an_objection_costs_no_deadline`, an expected failure.
