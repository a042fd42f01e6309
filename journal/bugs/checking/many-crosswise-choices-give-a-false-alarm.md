# many-crosswise-choices-give-a-false-alarm

**Found by** the checker's author (a model), and listed as K37.

**How it showed.** After ten quick changes of the cuts, a late message that one of them excused was a breach.

**Cause.** Of the sets of choices, the checker kept those that passed over the fewest members. But a message is judged long after the choice that excuses it.

**Fix.** It also keeps, for each bus, the passing set that has changed most often.

**Limit.** That is still no search of all sets. Two stories that were written to need some other set passed, so no failing input is known.

**Cost.** Up to 20 readings, for 16.

**Tests.** `Crosswise.ManyChoicesGiveNoFalseAlarm`.
