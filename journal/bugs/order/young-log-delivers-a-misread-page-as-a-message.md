# young-log-delivers-a-misread-page-as-a-message

**Found by** a tester (a model that wrote none of the code).

**How it showed.** In a log's first 31 frames, a page that two of three computers read as a message was delivered in 9 of 18 runs.

**Cause.** A vouch for a longer log looks like one for a log 31 frames shorter. It was ignored if that lay before the term, so nobody objected.

**Fix.** Once a majority has vouched in the term, such a vouch differs, unless it fits the node's own earlier log. Members also object on behalf of a node outside the view, whose frames had no defender at all.

**Cost.** None was seen.

**Test.** `VetoSweep.NoLoneMisreadingIsDelivered`.
