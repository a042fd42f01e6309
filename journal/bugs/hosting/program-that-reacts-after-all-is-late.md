# program-that-reacts-after-all-is-late

**Found by** the author (a model) of the fix for submit-from-on-accept-is-held-and-late, and listed as K60.

**How it showed.** A program with `reacts` false answered each reading from `on_deliver`, and missed deadlines for as long as it ran.

**Cause.** The simulator went on believing it.

**Fix.** After one submit in a sleep, the node is woken as if it reacted.

**Still open.** The first such submit of a life is made after the bus has gone past its time. Only to ignore `reacts` would cure that, which costs every truthful C++ program a fifth of its speed.

**Cost.** Such a program runs as slowly as one that reacts.

**Tests.** `test_its_submits_keep_their_deadline`. `test_its_first_submit_keeps_its_deadline_too` is expected to fail.
