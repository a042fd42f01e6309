# K19 and K23: equal payloads confused the checker

**Found by** comparing the two checkers, and the baselines' runs with `payload = "zeros"`.

**How it showed.** K19: a late message passed, if it fell in a grace that an earlier delivery should have ended, and that delivery could also have been of an older
message with the same bytes. So did one that was submitted at the very instant at which a grace ends. K23: the baselines were blamed for breaches that they had not made.
That was wider than was known: with a pause, cut or restart, `totcan` had up to 330 false breaches of Agreement in 2 s, and exited with 1.

**Cause.** A history names a delivery by its bytes alone. The checker ended a grace in one pass, before the outcomes said which submit a delivery was.
For the baselines it took each node's oldest missing message, so a node that had a repeat, or had been away, was a message ahead or behind from then on.

**Fix.** Once a doubt is settled, the timeline is amended from that delivery on. Deliveries of later positions are timed only then.
For the baselines, a node takes the message that the others deliver in the same instant, or else the oldest that it has missed. Under `native`, a frame is
a repeat until its sender has delivered it.

**Wrong turn.** The rule for repeats alone made pauses and cuts far worse, since the sender's own deliveries were misnamed. The old test of K23 was wrong too:
it required that plain CAN reorders nothing, but an urgent frame does overtake a repeat. The new one replaces a run's payloads by zeros, and requires the same counts.

In 400 campaign seeds of `totcan`, 44 runs broke Order and none does now; 47 delivered twice, and 7 do, each beside a babbler. Two tests of the campaign's report had relied on the false breaches of Order,
and now use those seven.

**Left.** A computer's being *behind*, and a late view at a node in its grace, still wait for a delivery that is certainly new. A baseline's times, which it does not claim, can be
off if a cut sender loses one of several equal messages.

**Tests.** `TwinsInAGrace.*`, `Grace.ARecoveredSendersMessages…`, which had asserted the excuse at that instant, and `test_a_baseline_has_the_same_breaches_if_its_payloads_are_all_alike`.
