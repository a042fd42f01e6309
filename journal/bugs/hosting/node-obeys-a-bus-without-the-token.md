# node-obeys-a-bus-without-the-token: a launcher obeyed any listener (with K33)

**Found by** a follow-up of leads in the tools (a model that did not write the code), at 59ef98c9.

**How it showed.** A listener of a dozen lines was given the token, had its command run for a node that was not offered, and had the disks
erased.

**Cause.** The peer sent the token in the clear and believed any answer. Nothing after the greeting was protected.

**Fix.** Every TCP connection is TLS 1.3 from GnuTLS, with the token's SHA-256 as a pre-shared key and X25519 (`link/tls.cpp`). No
certificate is trusted and there are no tickets. An empty token is refused, since anybody knows it. A launcher drops a bus that names a node
which it did not offer.

**Cost.** A new library, and version 5 of the link. A connection takes one more round trip. A handshake lets a weak token be guessed
offline, so the manual asks for a random one.

**Test.** `test_token.py`.

**Wrong turns.** The first version began with the TLS handshake, so a peer of 0.4.0 could not be told why it was refused, and the check read
the handshake as a length. A blank greeting with the version now goes first.
