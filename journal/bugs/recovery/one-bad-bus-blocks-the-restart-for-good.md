# one-bad-bus-blocks-the-restart-for-good

**Found by** a tester (a model).

**How it showed.** With `omissions = 0`, a dead computer and one bad bus beside a faultless one, the group never restarted.

**Causes.** The gates lose two frames before they shut a bus, but the plan took two errors in a row for a burst. And the [wait for a calm channel](repeated-short-bursts-keep-the-group-from-starting.md) had no end.

**Fix.** Two errors in a row are never a burst. It costs nothing.

**Test.** `test_one_bad_bus_does_not_hold_up_a_restart_where_no_omission_is_allowed`.
