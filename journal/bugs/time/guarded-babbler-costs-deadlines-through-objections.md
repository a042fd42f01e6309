# guarded-babbler-costs-deadlines-through-objections

**Found by** a tester (a model), at cf302dd4. It is a regression from 0.6.0. The figures are the tester's.

**How it showed.** On `loop-rates`, a computer was off both buses for 0.5 ms, objected once, and then babbled its own frames behind its guardian.
Other nodes' 2 ms messages took 2.06 ms, or 2.37 ms in one process. In 0.6.0 they took 1.45 ms. Without the babble they are on time.

**Cause.** The guardian passes a repeated objection in every beat, which is the cost of [a fix that keeps wrong bytes out](../order/guardian-holds-a-second-objection-and-wrong-bytes-are-delivered.md).
One objection put a round in dispute, the next began that wait again, and urgent frames and vouches then prolonged it.

**Fix.** A later objection does not prolong the wait of a round that is in dispute already, since the first has roused every sender. The wait also
[ends as soon as the bus shows that no veto is coming](brief-cut-of-two-computers-makes-k9-attitude-late.md).

**Tried.** One message still takes 1.96 ms, and is flagged: an objection just after one round puts the next in dispute, and five frames that outrank any veto follow that. Ignoring an objection that follows no vouch did not cure it, and would narrow the defence, so it was taken out again.

**Test.** `test_a_guarded_babbler_that_repeats_an_objection_costs_no_deadline`.
