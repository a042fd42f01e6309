# decode-prints-what-no-node-delivered: an old era ended with deliveries that nobody made

**Found by** a tester, a model that did not write the code, at b8ef1beb, as a lead.

**How it showed.** With one computer away and a second cut off for 19 ms, `decode` printed a last position that no history and no disk had.

**Cause.** The cut computer vouched when it was back, and the listener then had a majority. But that computer had missed the other's vouch, and all others had given up. The listener never gives up to silence.

**Fix.** What is confirmed later than members are sure to wait is held back until the next confirmation. If the listener loses its log first, or the capture ends, it is dropped, and a remark names its positions.
Of 1,500 runs with one computer crashed and others cut or paused, 18 had such deliveries, and none has now.

**Cost.** A capture does not show who heard a vouch. So 298 of those runs, not 289, lack some last deliveries of an old era, behind the remark.

**Limit.** For the same reason, a timely vouch counts even if every node dies as it ends. Any node that only listened would deliver that too.

**Test.** `test_decode_times.py`: `test_a_vouch_that_comes_after_the_members_gave_up_delivers_nothing`.
