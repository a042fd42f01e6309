# stream-refused-behind-stuck-outcome

**Found by** a test of the disks and durability (a model that did not write the code).

**How it showed.** A sensor came back when two of three disks had dropped its open message under the retention limit. It got no
outcome, and its stream was refused.

**Cause.** The inquiry waited for f+1 copies, which the refill never makes of what a disk has dropped.

**Fix.** Such a stretch ends `unknown` at once, and later ones are settled as usual.

**Test.** `test_open_outcomes.py`: `test_a_message_that_some_disks_have_dropped_ends_unknown_at_once`.
