# short-babble-makes-a-sound-computer-stand

**Found by** the adversary's search.

**How it showed.** After a babble of 0.4 ms, with one computer away and one behind, an attitude message of Kestrel-9 took 11 ms.

**Cause.** We had taken it for a fork, but the babbler's log was right. It was shy after its stall, and the first vouch that it heard was the wrong one. It then gave the rest of the round 345 µs,
which an error and two objections used up. So it stood, and the group needed a carry.

**Fix.** Errors, and frames that rank with the beats or above, prolong that wait, up to the end of its shyness.

**Test.** `test_a_short_babble_beside_two_failed_computers_costs_no_deadline`.
