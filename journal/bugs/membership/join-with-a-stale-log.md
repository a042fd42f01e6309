# join-with-a-stale-log

**Found by** Kestrel-9's campaign, at seed 31000478.

**How it showed.** A sensor came back from bus-off, was admitted, and was removed again 22 ms after its fault had ended.

**Cause.** It had missed frames, and a majority's vouches had already shown that. It still asked to join, in the moment before it gave its log up.

**Fix.** A node whose log can have no majority does not ask to join.

**Cost.** None.

**Test.** `join-with-a-stale-log` in the corpus.
