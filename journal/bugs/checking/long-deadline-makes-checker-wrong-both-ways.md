# long-deadline-makes-checker-wrong-both-ways

**Found by** a model that did not write the code, at 59ef98c9.

**How it showed.** Beside a class with a deadline of 120 s, a missed deadline passed, and a dead node was blamed for one.

**Cause.** Positions are judged in order, so one long deadline held up all later ones. Meanwhile the checker forgot how things had stood over 60 s before.

**Fix.** It remembers back to the oldest submit that it has yet to judge. That also covers a message that stays open, or an `unknown` whose sender stays away, for over a minute.

**Cost.** Memory grows with the longest deadline, as that of the waiting positions already did.

**Rejected.** Adding twice the deadline to the 60 s, which leaves long outages wrong; refusing long deadlines.

**Test.** `LongDeadline.*` in `tests/verify/memory_test.cpp`.
