# lone-computer-is-gagged-by-its-guardian

**Found by** a model tester.

**How it showed.** A vehicle's only computer started 100 ms before its sensors. None of its urgent messages went for half a second, and the sensors joined after 468 ms.

**Cause.** It took its unacknowledged rinse as sent. Its guardian passes no urgent frame until it has seen 32 others go, so those sat in its mailboxes.

**Fix.** The invariant: a node offers nothing that its guardian holds for good. Until a whole rinse has been acknowledged, urgent frames take their strays' identifier, which the guardian passes. The computer rinses again as soon as it is heard.
A model tester then found that those strays waited for a beat, and were late. They now get a round at once.

**Other option.** A guardian could count failed attempts too. It remembers only eight of those, so a babbler could fool it, and users' guardians would have to change.

**Cost.** One more rinse, during which urgent frames rank below the vouches.

**Test.** `test_a_lone_computer_that_starts_first_sends_its_urgent_data`.
