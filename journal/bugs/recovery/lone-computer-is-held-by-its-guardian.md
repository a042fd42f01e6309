# lone-computer-is-held-by-its-guardian

**Found by** a tester, a model that did not write the code. It also tried the fix.

**How it showed.** After its last peer had crashed, a vehicle's only computer missed deadlines by 60 ms, on an urgent stream whose payloads were all alike.

**Cause.** Alone, it takes unacknowledged frames as sent, but its guardian remembers only those that get through. When the count came round, a frame from
before the crash was held as a repeat.

**Fix.** While it is alone its urgent frames take the long form, whose stamp differs. That costs 20 bits on a bus that nobody else uses.

**Test.** `test_a_lone_computers_equal_messages_are_not_held_by_its_guardian`.
