# short-queue-hides-a-babble

**Found by** reading the code (a model that did not write the code).

**How it showed.** With `rx_queue` of 2 to 12 and no guardian, 5 of 600 drawn runs delivered a message twice.

**Cause.** `BabbleWatch` took every queue to hold 16 errors, so a node could miss its own babble and skip its rinse.

**Fix.** The plan gives the real size. None of 1,200 drawn runs has it.

**Test.** `test_a_babble_that_a_short_queue_hides_delivers_nothing_twice`.
