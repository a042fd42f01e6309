# another-runs-disk-passes-if-it-shares-no-entry

**Found by** the developer (a model) of [the comparison of logs](../flatsat/two-runs-of-0.6.0-that-began-alike-pass-for-one.md), who left it open.

**How it showed.** With a computer away, a longer run's disk of 0.6.0 made a majority with one of this run's. That one took its retention limit over, and dropped its whole log.

**Cause.** Two logs that shared no entry counted as alike. So did any log and an empty one, and a log that lay in the gap between two of the other's eras.

**Fix.** Only shared entries make kin. A comparison without any ends as `empty`, `overtaken` or `apart`. The first counts as a blank disk. The others keep a computer waiting until a majority has settled.
It then joins only if their limit has passed all that it has, so that it has nothing to give them. `log` and `check` leave out a disk that is apart from most.

One settled computer's word is not enough for an overtaken disk, since that computer may have settled with blank disks alone.

**Cost.** Availability, for runs that began under 0.6.0 and have a retention limit. A computer that was away for longer than the limit no longer makes a majority with one current disk. It waits for a second.

**Left.** A majority of another run's disks still takes in an overtaken disk, which then drops its log. By the rule of the roll, theirs is the run.

**Test.** `UnnamedDisks.TwoThatShareNoEntryWaitForTheThird`, which replaces the expected failure, `AnEmptyOneVouchesForNeither` and `OneWhoseEntriesLieBetweenTwoOfTheirErasIsRefused`.
