# long-urgent-message-excludes-healthy-computers

**Found by** a tester (a model that wrote none of the code).

**How it showed.** With no fault, an urgent message of 256 bytes cost 24 exclusions and 48 carries in 20 s.

**Cause.** Its parts held a round up until the stall ran out. Such a run is a jam, but each single vouch that slipped in ended it. No vouch's length had wrapped, as was first suspected.

**Fix.** A single vouch between urgent frames does not end the run.

**Test.** `test_a_long_urgent_message_excludes_nobody`.
