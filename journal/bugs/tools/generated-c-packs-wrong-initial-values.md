# generated-c-packs-wrong-initial-values

**Found by** a tester (a model), at eebc6c1a. Its input is `shared/bugs/generated-c-packs-wrong-initial-values`.

**How it showed.** With signals that share bits, C sent 13 where Python sent 11, and chose the wrong page of a multiplexed message.

**Cause.** The generated code ORed initial values together, and a multiplexer fixed its bits even at its default.

**Fix.** It now packs in the order of `encode_raw`, one level of multiplexing at a time: changed values, initial values that are not 0, and the rest. "Changed" compares raw bits, not doubles.

**The same kind.** Comparing the languages showed two more differences. Ties went one way in doubles and the other in long doubles, so all now round from just under a half. A scaled float is now worked out in doubles everywhere. Exact sums in C would need integers of some 2,000 bits, and were not tried.

**Cost.** One more array of the message's size on the stack. A tie such as 0.15 in steps of 0.1 now goes away from raw 0 in Python and C++, where it went by the double's error.

**Test.** `test_the_three_languages_give_the_same_numbers_bytes_and_labels`.
