# wrapped-plant-is-blamed-for-a-kill-from-outside

**Found by** a tester, a model that tried to break [an earlier fix](campaign-blames-a-plant-that-is-killed-from-outside.md).

**How it showed.** A killed plant still failed its seed if a shell script had started it without `exec`.

**Cause.** The shell turns the signal into an exit status, which was understood only for nodes.

**Fix.** A plant's status of 128 plus such a signal counts as that signal.

**Cost.** A plant that exits so by itself runs three times before its seed fails.

**Test.** `test_a_campaign_repeats_a_seed_whose_plant_was_killed_behind_a_shell`.
