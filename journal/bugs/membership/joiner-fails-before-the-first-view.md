# joiner-fails-before-the-first-view (open)

**Found by** Kestrel-9's campaign, at seed 31000413.

**How it shows.** Five nodes are cut off just after they have asked to join a new era, and are removed 20.2 ms later.

**Cause.** The first view waits 8 ms for the computers' three sets of rinses, and silence is counted only from that view.

**Not yet tried.** The first cycle could make up the beats that the wait has taken. That moves every frame of every start.

**Test.** `joiner-fails-before-the-first-view` in the corpus, a known failure.
