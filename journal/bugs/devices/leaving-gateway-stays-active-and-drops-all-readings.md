# leaving-gateway-stays-active-and-drops-all-readings

**Found by** a tester (a model that did not write the code), at 54b18277. Its input is `shared/bugs/leaving-gateway-stays-active-and-drops-all-readings`.

**How it showed.** A gateway that was a computer began to leave as another computer crashed. It had to stay in the view, so the standby never took over, and no reading crossed again. The run passed.

**Cause.** A leaver submitted nothing, and nothing bounds the time until the view that removes it. The checker owed nothing of a leaver.

**Fix.** Readings are the device's messages, and passing them on is a duty like a leaver's vote. The stack takes them from any member. The gateway stops only when nothing else keeps its node, and goes on if no outcome comes.

A standby that took over on its own, once readings stopped coming, would have doubled them after every outage.

**Cost.** A gateway that leaves waits for its own messages' outcomes and then for its last readings', which is one accept longer.

**Test.** `test_a_leaver_passes_readings_on_for_as_long_as_it_must_stay`.
