# launcher-gives-up-after-a-cut: a launcher was refused for its own old connection

**Found by** a test of the operator's tools (a model that did not write the code), at 59ef98c9.

**How it showed.** It reconnected, was told that another launcher had its node, and exited.

**Cause.** The bus had not noticed the cut, and a refusal is final.

**Fix.** The newcomer waits until its rival has answered a fresh ping, or has been dropped for silence. That needs no identity, so it also
serves a launcher that was run again by hand.

**Cost.** Coming back can take 5 s.

**Test.** `test_lost_links.py`: `test_a_node_whose_connection_fails_comes_back_unblamed`.
