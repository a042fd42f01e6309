# one-flipped-bit-in-a-flatsats-state-file-hangs-check

**Found by** a model tester.

**How it showed.** With one bit set in a node's count of lives, `check` worked through 2³⁰ lives that never were.

**Cause.** It visited every life up to that count, since any life's files may have been deleted.

**Fix.** The invariant is that *the work follows the files that are there*. A stretch of lives without files is one unrecorded stretch, however long it is.

**Cost.** None is known.

**Test.** `test_a_damaged_count_of_lives_is_read_at_once`.
