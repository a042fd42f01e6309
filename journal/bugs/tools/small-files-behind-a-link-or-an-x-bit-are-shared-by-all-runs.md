# small-files-behind-a-link-or-an-x-bit-are-shared-by-all-runs

**Found by** a model tester.

**How it showed.** A boot counter of mode 755, or behind `state -> state-v2`, was changed for real. A program that fails at its first boot passed every seed.

**Cause.** Links, and whatever looked like code, were linked to the real thing.

**Fix.** No relative path leads out of a copy: see [the rule](../../a-runs-own-files.md#copy-or-refuse).

**Cost.** A program that uses what was not copied is refused until that is given to `--send`.

**Test.** `test_every_kind_of_change_is_the_runs_own_and_is_kept`, in `tests/system/tools/test_working_copies.py`.
