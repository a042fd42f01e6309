# refusals-are-blamed-as-silent-losses

**Found by** a tester (a model that did not write the code), with the syncs of two disks of three failing for 3 s.

**How it showed.** A gateway's readings were refused, which breaks Timeliness. The checker also called Agreement and No silent failure broken, although every lost reading was told in a gap.
A campaign found the like for a leaving gateway, which holds a reading back while it waits for its outcomes.

**Cause.** The checks that need a calm segment knew of faults, but not of a refusal or a leave.

**Fix.** A refusal of a reading or a report ends the calm, and so does a leave for `reading-held`. An untold loss is still a breach.

**Test.** `test_the_checker_blames_only_the_refusals_while_no_reading_can_be_accepted`.
