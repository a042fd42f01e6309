# pool-drops-a-confirmed-injection-after-the-out-folder-is-restored

**Found by** a tester, a model that did not write the code.

**How it showed.** With `--out` restored from an older copy, `inject` confirmed a crash that never struck. Without that injection, the vehicle was replayed without end.

**Cause.** Journals were compared only by length.

**Fix.** They are compared by their entries. An owner answers a request that lacks some with its own journal, and a landing has its journal too. The folder takes over one that carries on from its own.
If the two have parted, `inject` refuses and the vehicle is lost, with its flight kept.

**Cost.** None.

**Test.** `test_pool_verdicts.py`: `test_a_folder_that_is_restored_from_a_copy_takes_over_the_injections_since`.
