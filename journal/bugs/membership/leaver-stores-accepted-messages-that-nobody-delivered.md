# leaver-stores-accepted-messages-that-nobody-delivered

**Found by** a tester (a model that wrote none of the code).

**How it showed.** A cut, a leave and an outage within 3 ms left messages accepted that no node had delivered.

**Cause.** A leaver stored whatever was confirmed, since a member used to deliver in the same instant. With the wait for a veto, the last member could give its log up in between.

**Fix.** No node gives up a log for a stall while a confirmed round waits. A member can also crash then, so a leaver stores a message only once another disk has had it, or a node that was and is a member has since sent a vouch, data or a life-sign.

**Wrong guess.** A first form stored everything once no computer was a member. That is just what follows the last member's crash.

A tester (a model) then cut a sensor off over the round, as leaver-takes-a-cut-off-sensor-for-a-witness. Its next frame showed only that it lived. So while any computer is a member, only a computer is a witness
(`test_a_sensor_that_missed_the_round_is_no_witness`). If none is, a sensor still is.

**Cost.** An accept that needs a steward's disk can take a beat longer.

**Test.** `test_a_leaver_stores_nothing_that_nobody_delivers`.
