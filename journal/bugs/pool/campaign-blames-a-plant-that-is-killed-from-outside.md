# campaign-blames-a-plant-that-is-killed-from-outside

**Found by** a tester, a model that did not write the code.

**How it showed.** A sound seed failed as `program/signal` when its plant was killed from outside.

**Cause.** A campaign took a run for disturbed only if a node had been killed. Four places each had their own list of the signals that come from outside, and three lacked SIGQUIT.

**Fix.** A plant that such a signal ends makes the seed run again. If that happens in every try, the seed still fails. The four places share one list.

**Cost.** A plant that kills itself in that way runs three times.

**Test.** `test_a_campaign_repeats_a_seed_whose_plant_was_killed`.
