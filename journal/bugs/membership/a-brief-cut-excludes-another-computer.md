# a-brief-cut-excludes-another-computer

**Found by** a model tester.

**How it showed.** Beside urgent messages of 192 bytes, 299 cuts of 1 ms at one of five computers excluded another six times.

**Cause.** While the returning computer stood, urgent frames held up the rest of a round. The first voucher took its vouch to be in vain, and stood too. A run counted as a jam only once it had used all of that timeout.

**Fix.** The invariant: a timeout runs only while the others can be heard. After a run of urgent frames that has taken a third of it, it begins again, as after a burst.

**Cost.** On such a vehicle a true fork may be noticed only after a stall.

**Test.** `test_brief_cuts_beside_long_urgent_messages_exclude_no_other_computer`.
