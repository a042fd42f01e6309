# flatsat-full-disk-ends-the-computer

**Found by** a tester (a model that did not write the code), at eebc6c1a. Its input is `shared/bugs/flatsat-full-disk-ends-the-computer`.

**How it showed.** A disk that was full for a second ended its node with "cannot write the history".

**Cause.** The history threw from inside the stack's callbacks.

**Fix.** Lines wait in memory, and are written when there is room. Past 64 MiB the rest of that life is left out, and `check` names the stretch. Failing syncs are recorded as `sync_fail`, so the checker knows of the fault.

**Cost.** A kill while the disk is full loses the lines that wait.

**Test.** `test_a_node_carries_on_with_a_full_disk`.
