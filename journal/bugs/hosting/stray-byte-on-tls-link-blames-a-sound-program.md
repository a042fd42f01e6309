# stray-byte-on-tls-link-blames-a-sound-program: any byte was the program's speech

**Found by** a test of the link's fixes (a model that did not write the code), at 7a4481fc.

**How it showed.** One byte that a proxy added between turns gave a `link` failure, and the node stayed dead.

**Cause.** `look_around` blamed a readable socket without passing its bytes through TLS.

**Fix.** Only a message that comes out of TLS is blamed. Anything else is a crash and a restart.

**Cost.** None.

**Test.** `test_returning_links.py`: `test_a_stray_byte_between_turns_is_the_networks_fault`.
