# one-bad-cable-keeps-dead-nodes-in-the-view

**Found by** a tester (a model that wrote none of the code).

**How it showed.** Flips on one cable answered in each muster for two dead nodes and one that had rebooted. The dead stayed in the view for as long as that went on.

**Cause.** The sound cable then lacked more than f members, so it was taken for cut and ignored.

**Fix.** A cable counts as cut only once a member that it alone lacks has outlived a call.

**Cost.** Each new cut of one cable costs one life-sign from every quiet member behind it. The model `all` of the analysis counts that.

**Tests.** `test_one_bad_cable_keeps_no_dead_node_in_the_view` and `Mustering.IgnoresACutCableOnceItsMembersHaveOutlivedACall`.
