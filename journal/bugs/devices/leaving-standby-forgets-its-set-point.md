# leaving-standby-forgets-its-set-point

**Found by** a tester (a model that did not write the code), at a3f07604. Its input is `shared/bugs/leaving-standby-forgets-its-set-point`.

**How it showed.** A standby that was leaving but had to stay repeated nothing at its takeover.

**Cause.** Our fix of the stalled leaver took any command of the other gateway as proof that this one was out.

**Fix.** It asks its stack whether it is a member.

**Cost.** None.

**Test.** `test_a_standby_that_must_stay_keeps_its_set_point`.
