# given-up-survey-keeps-a-hole-open

**Found by** the 24-hour flight of a replicated state.

**How it showed.** After one swap in six, no replica was in step until the refill had ended. Replays across the restart were provisional for as long.

**Cause.** The `Closer` followed the lowest unfinished survey for good, though its asker had gone on to another.

**Fix.** Such a survey lapses once its answers stop. [The journal](../../replicated-state.md#recovery-that-seemed-to-grow) has the figures.

**Test.** `Replay.IsFinalThoughAnEarlierSurveyWasGivenUp`.
