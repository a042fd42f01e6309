# proved-urgent-message-is-late-with-two-computers

**Found by** a tester (a model that wrote none of the code).

**How it showed.** With two computers and `reaction_us = 250`, `analyze --faults crashes` proved an urgent message at 2.51 ms. It took 2.80 ms when one bus stuck.

**Cause.** The computers load their vouches for a beat just before the message's last frame ends, so the whole round goes out stale. Slower frames then slip in before a second round.
The analysis counted one stale vouch, and only for a tick of several streams. With three computers or more, its allowance for a spare covers the rest, as far as searches show.

**Fix.** Without a spare computer, `Rounds::confirmation` counts a second gap and round.

**Cost.** With one or two computers, an urgent bound is longer by that much: by 0.57 ms here, and by 0.25 ms with one computer and the default reaction.

**Test.** `test_no_search_beats_an_urgent_bound_without_a_spare_computer`.
