# gateway-of-two-segments-dies-at-its-first-view

**Found by** a tester (a model that did not write the code), at f356a0b0. Its input is `shared/bugs/gateway-of-two-segments-dies-at-its-first-view`.

**How it showed.** A node that served two segments died of an illegal instruction.

**Cause.** Its gateways are nested, and `Interposer` did not pass two new calls of `Host` on. One of those traps by default.

**Fix.** It passes both on.

**Cost.** None.

**Test.** `test_one_pair_serves_two_segments_through_a_takeover`.
