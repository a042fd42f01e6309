# live-log-blames-retention

**Found by** a tester (a model), at 59ef98c9.

**How it showed.** `kestrel log | less` on a running vehicle with `disk_retention_s` stopped early, and said with status 1 that accepted messages were lost.

**Cause.** The retention limit was read once, before the entries. Segments that were dropped meanwhile passed for damage. `check` on a live run had the same race, with a far shorter window.

**Fix.** Both read the limit again before they judge. `log` says how many messages were dropped before it could print them. Holding every segment open was rejected: a slow reader would keep a full disk from freeing space.

**Cost.** The disks are opened once more, by `log` only if something is missing, and by `check` only for a run that has not ended.

**Test.** `test_live_log.py`, and `Disks.OfARunThatIsStillGoingMayDropMoreWhileTheyAreRead`.
