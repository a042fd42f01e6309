# stock-computers-retry-a-shared-objection-for-ever

**Found by** a second reader (a model), as K68.

**How it showed.** On stock adapters, a computer vouched for another log and died. The other two sent the same objection at the same instant, and nothing was ever delivered again.

**Cause.** Nobody was left to acknowledge that frame, and a stock adapter cannot take one back.

**Fix.** There, each computer objects under its own seat's identifier. Readers never looked at which one it is.

**Cost.** Their objections no longer merge into one frame.

**Test.** `test_an_objection_that_every_running_node_sends_does_not_stop_the_group`.
