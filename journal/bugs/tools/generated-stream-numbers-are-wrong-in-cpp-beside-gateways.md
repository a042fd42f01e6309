# generated-stream-numbers-are-wrong-in-cpp-beside-gateways

**Found by** a tester (a model), at eebc6c1a. Its input is `shared/bugs/generated-stream-numbers-are-wrong-in-cpp-beside-gateways`.

**How it showed.** With two gateways, `KESTREL_STREAM_WHEEL_SPEED` matched the tracker's messages in C++.

**Cause.** The header left the second gateway's copies out of its numbering, and the callbacks count them.

**Fix.** The header prints each stream's own number. In `kestrel_planned_streams` the original holds its copy's place, so a C program still starts if the standby is later taken away. `kestrel::require_streams` lets C++ check the table, since a resume can move numbers too.

**Not done.** A check that needs no call would also fail programs that use the header only for signals.

**Cost.** None.

**Test.** `test_the_three_languages_give_the_same_numbers_bytes_and_labels`.
