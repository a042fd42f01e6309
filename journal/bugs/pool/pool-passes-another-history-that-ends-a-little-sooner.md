# pool-passes-another-history-that-ends-a-little-sooner

**Found by** a tester, a model that did not write the code.

**How it showed.** Replays with other bytes at every position passed, if they ended 20 ms sooner than the first flight.

**Cause.** A replay was compared only if it had a visit at the very instant of the last checkpoint. Reading showed three more ways to go uncompared: the last 0.1 s of wall time was in no checkpoint,
a deed that the command restored without an owner was ignored, and nothing was compared if the owner had missed an injection.

**Fix.** A flight ends with a digest of all of it. A replay that ends before the checkpoint, passes over it, or ends with another digest has diverged. Each injection carries the owner's digest at its instant.

**Cost.** None measured.

**Test.** `test_pool_verdicts.py`: `test_a_replay_is_held_to_the_whole_of_a_finished_flight`. The digest in an injection has no test of its own.
