# leaver-keeps-a-failed-sensor-through-a-restart

**Found by** campaigns, last at Kestrel-9's seed 31001571 and the classic seed 32004735.

**How it showed.** The group restarted while a node was leaving. That node kept a failed member in its view for longer than `removal_ms`.

**Cause.** A leaver reports `excluded` only after its last outcome, and waited for the next era to tell it those. It gave up only if a computer of its view was missing.

**Fix.** Other nodes are silent between eras, so it cannot know that they live. It now also gives up if its view has one, once a majority has said hello for 4 ms.

**Cost.** Its open messages then end as `unknown`, although the next era might have accepted them. Giving up in every restart would cost that on a vehicle of only computers too.

**Test.** `test_a_leaver_does_not_keep_a_failed_sensor_in_its_view_through_a_restart`.
