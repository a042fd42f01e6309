# replay-makes-a-stored-message-unknown

**Found by** a tester of the core (a model), at cb807c0b.

**How it showed.** After two restarts of the group, a message that was on every disk, with all before it, ended `unknown`. Another node had replayed from inside the gap before that era.

**Cause.** The inquiry took only the first empty stretch of an era for the gap before its first entry. The replay had closed part of the gap, so there were two, and the second passed for the era's end.
Retention limits that differ between disks can split the gap too.

**Fix.** It steps over every empty stretch until it has met an entry, unless it knows where the era began. No cost.

**Test.** `EndedEra.GivesItsOutcomesAlthoughOnlyPartOfTheGapBeforeItIsClosed`.
