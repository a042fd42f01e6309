# K51

**Found by** `bench/protocols.py`. It is open.

**How it shows.** With `reaction_us = 190`, two leaders' crashes and an omission hold Kestrel-9's attitude for over 2 ms.

**Cause.** A spare takes its vouch back when the majority is nearly complete, and the regulars that it waits for are dead. Each further vouch of the same computer renewed that wait, and each renewal costs a reaction.

**Fixed in part.** A vouch that brings the majority no nearer renews nothing. Of the test's three seeds, one now keeps the deadline, and the worst takes 2.09 ms. The first wait and its reaction remain:
never yielding would cost two more vouches in every round, which Kestrel-9 has no room for.

**Test.** `test_kestrel_9_keeps_its_attitude_deadline_with_slow_replies`, an expected failure. The partial fix has no test of its own.
