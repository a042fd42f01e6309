# status-zero-before-refill-is-synced

**Found by** a test of the disks and durability (a model that did not write the code).

**How it showed.** A power cycle with one lost disk, 5 ms after `short_of_copies` reached 0, lost 96 accepted messages.

**Cause.** The figure fell as each page was heard, and a census took written entries for copies.

**Fix.** Pages lower it only to 1. A census follows the next sync, and counts synced copies for all that lies below the frontier.

**Cost.** The 0 comes about 45 ms later.

**Test.** `test_shortfall.py`: `test_f_disks_may_go_as_soon_as_nothing_is_short_of_copies`.
