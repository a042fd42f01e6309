# page-skips-streams-that-the-plan-lacks: a page moved past entries that it did not carry

**Found by** a tester, a model that did not write the code, in 0.5.0.

**How it showed.** By reading. After a return to older firmware, a refill would never copy them, and a replay could be final without them.

**Cause.** A page names a stream by its number in the plan.

**Fix.** Such an entry carries its whole number and size. A replay leaves it out, and is provisional from there.

**Test.** `Refill.CopiesEntriesOfAStreamThatThePlanLacks`.
