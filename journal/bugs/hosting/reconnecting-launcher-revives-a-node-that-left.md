# reconnecting-launcher-revives-a-node-that-left: a reconnection counted as a request

**Found by** a test of the link's fixes (a model that did not write the code), at 7a4481fc.

**How it showed.** A node that had left, or was crashed for good, rejoined when its launcher reconnected.

**Cause.** Every launcher that was seated had all its dead nodes started.

**Fix.** The bus remembers which nodes the scenario switched off. A returning launcher does not start those; one that an operator starts does.

**Cost.** None.

**Test.** `test_returning_links.py`: `test_a_launcher_that_comes_back_leaves_off_what_was_switched_off`.
