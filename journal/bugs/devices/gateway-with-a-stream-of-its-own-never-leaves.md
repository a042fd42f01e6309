# gateway-with-a-stream-of-its-own-never-leaves

**Found by** a tester (a model that did not write the code), at f356a0b0. Its input is `shared/bugs/gateway-with-a-stream-of-its-own-never-leaves`.

**How it showed.** Such a gateway stayed in the view for as long as its device sent.

**Cause.** It counted the outcomes of its application's messages and not their submits, so it always seemed to wait for one.

**Fix.** It counts both. The checker now sees such a stay too (checker-excuses-flatsats-and-gateways).

**Cost.** None.

**Test.** `test_a_gateway_with_a_stream_of_its_own_leaves`.
