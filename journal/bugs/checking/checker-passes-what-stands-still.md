# checker-passes-what-stands-still: hangs ended in "All promises held"

**Found by** a model's review of the testers' finds.

**How it showed.** A replay that gave nothing for 18 s, a replica that was out of step for 59 s and two leavers that waited 32 s for each other all passed.

**Cause.** The checker judged only what came, and when. The record did not even say that a replay had begun. A leaver was timed only if the group could spare every leaver at once.

**Fix.** The invariant is that *every wait has an age limit*. `Standstills` times fetches, outcomes and replicas, and the record tells when a fetch moves and ends. Each leaver is timed as if it were the only one.

**Why those limits.** All three rank below the data, so bus time would blame a full bus. They age in the spare capacity's time instead. A limit on a whole fetch would have to allow for a month of log, so fetches and outcomes are timed from their last progress.
A rebuild can make progress for ever, so it is timed whole. The 2 s are twice the longest wait that the manual names, which is the second that `fetch_latest` gives a refill.

**What it found.** Nothing in 1,500 campaign runs. One stored run that had passed, `forgetful-voter`, leaves a message without an outcome for a minute, through 100 restarts of its group. It is listed as `outcomes-wait-through-restarts`.

**What it still passes.** A replica that waits beside a missing computer or a refill, since the interface lets it wait while the state cannot be known. Any wait beyond the bound.

**Cost.** Two lines of the record for each fetch, and one for each 100 ms of it.

**Test.** `Standstill.AFetchThatGivesNothingForSecondsFails`, and the rest of that file.
