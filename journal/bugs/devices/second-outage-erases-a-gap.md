# A second outage erases the first one's gap (open)

**Found by** a model tester of the gateways' new accounts of absences. 0.8.0 did not have it.

**How it shows.** Both buses fail for 40 ms, and 36 ms later for 15. A stream is told of none of its 7 lost readings. 15 of 98 such pairs were short.

**Cause,** partly by reading. The report of the first gap is refused in the second outage, and `on_refused` moves its count to the absence. That gateway returns as the junior and is excused, although the other was out when those frames came.

**What is left.** Give the count back as the gateway's own, with `add_own`.

**Test.** None yet. A first try on the tests' usual pair of gateways did not give the expected failure.
