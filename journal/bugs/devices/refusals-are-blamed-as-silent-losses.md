# refusals-are-blamed-as-silent-losses

**Found by** a tester (a model that did not write the code), with the syncs of two disks of three failing for 3 s.

**How it showed.** A gateway's readings were refused, which breaks Timeliness. The checker also called No silent failure broken, although every lost reading was told in a gap.
A campaign found the like for a leaving gateway, which holds a reading back while it waits for its outcomes.

**Cause.** The checks that need a calm segment knew of faults, but not of a refusal or a leave.

**Fix.** After a refusal of a reading or a report, readings may be held or lost. During a leave they may be held. An untold loss is still a breach.

**The gaps were doubled too.** That run lost 227 readings and told of 438, since a refused reading was counted without its bytes, and the other gateway counted it again. The first fix excused that as well, and a second reader refused it.
We tried putting a refused reading back in its lane, so that both gateways would give up the same frames with their bytes (`experiments/gateway-put-back.patch`). That delivered 528 readings for 773, since the reader never yielded to the gateway that had room, and it still told of 916 for 472.
Now one gateway answers for each frame. A refused reading is counted with its bytes, so the other gateway's delivery or gap takes it off. Its gap waits half a report interval, in which the other can take over.
A standby gives up the overdue frames whose hashes add up to the reader's gaps.

**Tests.** `test_readings_that_are_refused_are_not_called_silent_losses`, `test_readings_that_are_refused_are_counted_once`.
