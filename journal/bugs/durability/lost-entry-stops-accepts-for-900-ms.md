# lost-entry-stops-accepts-for-900-ms (open)

**Found by** a tester (a model that wrote none of the code). It is open.

**How it showed.** Of three computers, c1 is cut off for 2.7 ms, and c0 for 0.09 ms within that. c2 is cut off for 1 ms just as c1 rejoins, and c0 reboots 12 ms later.
Nothing is accepted for 924 ms, correct computers are excluded, and the group restarts needlessly. No accepted message is lost. Without c0's cut the longest gap is 34 ms.

**Cause.** It is inferred from the history, and was not traced. Only c0 and the sensor deliver position 29, and it is on no disk afterwards, so c0 seems to have crashed before it had synced it.
Nobody can fill that hole, and nothing after it can be accepted. Only `Mender::hopeless` ends the era: c0 steps down 440 ms after its rejoin, and the others 345 ms later.

**Fix.** None was tried, for lack of time.

**Test.** `lost-entry-stops-accepts` in `tests/open_bugs`, an expected failure.
