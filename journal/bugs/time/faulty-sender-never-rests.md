# faulty-sender-never-rests

**Found by** a tester (a model that wrote none of the code), in campaigns of Kestrel-9.

**How it showed.** One computer's frames all failed on its only cable. It made six attempts after every frame or two of the others'. A confirmed attitude message then took 3.0 ms, and in another run that computer's own removal 21.5 ms.

**Cause.** A sender rested through the others' frames only once its controller was error-passive. In these runs it never stayed so, since a restart by the gates clears a controller's count. Each run of failures looked to readers like a burst that might have destroyed an objection.

**Open.** The cure below is `experiments/faulty-sender-rests.patch`. It was taken out again for two reasons. With 80% of frames destroyed, a tester (a model) counted 115 exclusions of healthy nodes, against 42.
And nine tests of wrapped stamps lost their aim, since their sender no longer fails often enough in a round of its stamp. Aim those afresh before it returns.

**The cure that was tried.** The invariant is that one faulty sender cannot take the bus. The node now counts its own failures since its last frame. It also rests at once if it has borne a whole burst alone, and fails again after another's frame has passed.
That replaces the special case for a node that had been bus-off. The two runs take 1.3 and 15.6 ms.

**Wrong guess.** At first such a node also told its gates that it was absent. Two correct computers on crosswise cables destroy each other's frames, so both left, and the group never restarted (`restart-between-crossed-links`). Only the controller's own count decides that.

**Cost.** After such a fault ends, the node's first frame waits for the end of its rest.

**Tests.** `failing-musters-hold-attitude` and `bus-off-computer-delays-its-removal` in `tests/open_bugs`.
