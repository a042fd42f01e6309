# checker-excuses-flatsats-and-gateways

**Found by** the second reader of the changed tests, and the last developer of the flatsat (both models). It has no folder in shared/bugs.

| how it showed, and its cause | fix | test |
| --- | --- | --- |
| One node's `unrecorded` stretch dropped most breaches of every node, and the promise was then `held`. | A check names the nodes whose lines it rests on. If one of those lacks lines, the promise is `not judged`. Times and views rest on all, since any node may have recorded a fault. | `test_a_missing_history_excuses_only_its_own_node` |
| Disks that differed after a record broke off counted as an injected fault, for the rest of the run. | That ends with the scarcity, allows for a stock adapter's accept time, and makes Timeliness and Recovery `not judged`. | `test_disks_that_were_copied_one_after_another…` |
| A leaving gateway could stay for ever, since it always had a reading without an outcome. | Only an overdue reading is a reason to stay. | `test_the_checker_sees_a_leaver_that_stays_for_its_readings` |
| A flatsat's gateways date one frame differently, so a doubled reading passed. | Two have one frame if they read the same bytes at nearly the same time, and neither heard them twice. | `test_a_reading_that_both_gateways_pass_on_is_seen` |
| A hung program that a second Ctrl-C killed was a mere crash. | It has failed if it had not returned for `removal_ms`, and was not stopped. | `test_a_hung_program_that_has_to_be_killed_has_failed` |
| Nobody compares what a flatsat's disks drop, and the verdict did not say so. | It lists those messages as not judged. | `Durability.WhatWasDroppedWithoutAWordIsNotJudged` |

**Left.** A leaver that must stay still passes its devices' readings on, where the letter of the promise has it refuse new messages. To refuse them would bring back leaving-gateway-stays-active-and-drops-all-readings.

**Cost.** A resumed backup whose disks differ no longer says `held` for those two promises.
