# spoilt-handshake-leaves-node-dead: an altered handshake passed for a wrong token

**Found by** a test of the link's fixes (a model that did not write the code), at 7a4481fc.

**How it showed.** One changed bit in a handshake left a node dead, or ended a launcher that was reconnecting.

**Cause.** A failed handshake was a final refusal, and the bus never tried again a process that could not attach.

**Fix.** It is a `BadHandshake`, which a returning launcher retries. The bus starts a process that could not get through up to three more times. A launcher's very first handshake is still final, so that a wrong token is reported at once.

**Cost.** A node that cannot reach the bus holds it for four tries of up to 5 s, not one.

**Test.** `test_returning_links.py`: `test_a_spoilt_handshake_is_tried_again`, `test_a_node_that_never_gets_through_does_not_hold_the_bus`.
