# leaver-stores-accepted-messages-that-nobody-delivered

**Found by** a tester (a model that wrote none of the code).

**How it showed.** A cut, a leave and an outage within 3 ms left messages accepted that no node had delivered.

**Cause.** A leaver stored whatever was confirmed, since a member used to deliver in the same instant. With the wait for a veto, the last member could give its log up in between.

**Fix.** No node gives up a log for a stall while a confirmed round waits. A member can also crash then, so a leaver stores a message only once another disk has had it, or a node that was and is a member has since sent a vouch, data or a life-sign.

**Wrong guess.** A first form stored everything once no computer was a member. That is just what follows the last member's crash.

**Cost.** An accept that needs a steward's disk can take a beat longer.

**Test.** `test_a_leaver_stores_nothing_that_nobody_delivers`.
