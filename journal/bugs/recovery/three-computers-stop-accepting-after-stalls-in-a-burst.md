# three-computers-stop-accepting-after-stalls-in-a-burst

**Found by** a tester (a model that wrote none of the code).

**How it showed.** Each of three computers stalled for 0.5 ms in one burst. Nothing was accepted for 0.9 s, and then the group restarted.

**Cause.** Each gave up its membership and kept its vote. Together they confirmed messages that none of them delivered, and so none stored.

**Fix.** The first majority of the view's computers stays members after a stall, as it did after a cut. Any two majorities meet, so every round has a member. Voiding data while no computer is a member would not do: data outranks the goodbyes that tell the log so.

**Cost.** One of those that has really missed a frame finds out only when the jam ends.

**Test.** `test_computers_that_all_stall_in_one_burst_go_on_accepting`.
