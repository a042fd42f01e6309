# two-runs-of-0.6.0-that-began-alike-pass-for-one

**Found by** the developer (a model) of the fix for flatsat-takes-another-runs-disk-and-loses-accepted, whose folder in shared/bugs it shares.

**How it showed.** A flatsat took a disk of another run whose first 64 entries were the same.

**Cause.** No later stretch is sure to be on all of one run's disks, so no name can be made from one.

**Fix.** Two disks need no such stretch, only their own overlap. Before it settles, a computer with an unnamed run finds the newest entries that it shares with each other one, and compares a digest of them (`flatsat/log_comparison`). `log` and `check` do the same.

Two neighbours were mended with it. A computer whose calls a beating group leaves unanswered says that the group is of 0.6.0, and exits. And no segment is begun in a folder that has just lost its mark, where it would pass for one of 0.6.0.

**A second fix.** The newest entries say nothing of an older segment. So a disk without a mark is compared down to its oldest entry, a window of 4,096 for each round trip, and blank disks make no majority meanwhile.
A disk whose retention limit has passed all that a majority has is refused, since no run goes on without one. `UnnamedDisks.*` show both.

**Left.** A disk passes if it shares no position with the others, and has passed only a minority. This run's newest disk beside an old one gives the very same bytes, and must start. So no design can tell them apart. [Both now wait](../tools/another-runs-disk-passes-if-it-shares-no-entry.md).

**Cost.** At the start of such a computer, a few frames for each other one, which opens its log once more and reads those entries.

**Test.** `test_disks_without_names_are_told_by_their_later_entries`, `test_old_group.py` and `RequiredLabels.*`.
