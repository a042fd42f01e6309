# K56: a socketcand client that closes at once loses its last frames (open)

**Found by** its author, and listed as a limit of 0.4.0.

**How it showed.** Of 100 frames sent just before closing, a few arrived. The run says so.

**Cause.** The frames never leave the client. Its TCP holds each back until the one before is acknowledged, and discards them when a
socket is closed with data unread.

**Tried.** Prompt acknowledgements, which Linux gives only 16 times in a row ([socketcand](../../socketcand.md)). A server cannot know that a
client will not read, so it cannot spare it the unread frames. The client can set `TCP_NODELAY`, or wait.

A second attempt gave the listener the least segment size, 88 bytes, since a full segment is not held back. Of 100 frames 97 then arrived, in place of 17. The last
part of a segment still waits, so it was not kept: it loses less, and every frame to a client would pay for it.

**Why no server can cure it.** Until its first frame, a client that only sends looks like one that only listens, so it has frames unread. What its kernel then discards
was never on any wire.

**Test.** `test_socketcand.py`: `test_a_client_that_closes_at_once_loses_no_frame`, an expected failure.
