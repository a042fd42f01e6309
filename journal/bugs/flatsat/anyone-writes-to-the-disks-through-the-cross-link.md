# anyone-writes-to-the-disks-through-the-cross-link

**Found by** a model's audit of the manual.

**How it showed.** By reading: a datagram needed only the run's name, which every other one shows, and its entries were written to the disks.

**Cause.** The link had a check against damage, and no secret.

**Fix.** The invariant is that *only a holder of the token adds to a disk from the network*. Each datagram ends with an HMAC-SHA256, from GnuTLS. A node's program gets a key that is derived from the token, and not the token.

**What else was tried.** Refusing to start without `KESTREL_TOKEN` would stop every bench of one machine, so those share a file in their folder, as a bus does. DTLS has no broadcast.

**What is left.** A listener can send old datagrams again. Their entries are the log's own, but an old map can delay a refill.

**Cost.** 32 bytes for each datagram of up to 1,400. Computers in different folders need the token, and use the bus until they have it.

**Test.** `test_the_cross_link_takes_nothing_from_a_sender_with_another_token`.
