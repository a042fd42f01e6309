# Rests cost members in heavy noise (open)

**Found by** a model tester of the cures of votes and rests. It is a regression of d020f051.

**How it showed.** 400 spells of 25 ms at 80% noise gave 115 exclusions, and 42 before. At 45% neither has any.

**Cause.** Noise that all suffer looks to a quiet node like its own fault. It then rests through the beats that call it.

**To try.** Rest only after another node's frame has passed between its own failures.

**Test.** `test_heavy_noise_excludes_no_more_nodes…`.

**Closed** by taking those rests out again. The test now passes.
