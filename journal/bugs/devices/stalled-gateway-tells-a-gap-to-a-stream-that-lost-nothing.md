# stalled-gateway-tells-a-gap-to-a-stream-that-lost-nothing

**Found by** a tester (a model that did not write the code), in 0.8.0.

**How it showed.** A pause filled one gateway's receive queue, and a stream that had lost nothing was told of 1 or 2 frames.

**Cause.** The gateway told its guess at once, though the other had heard every frame.

**Fix.** A guess waits, and is dropped once the log has accounted for as many frames as the controller lost. See [Counting each frame once](../../gateway-gaps.md).

**Cost.** A guess that is needed comes 400 ms later. With no other gateway to hear, it is still a guess: the known issue `overrun-gap-is-an-estimate`.

**Test.** `test_a_full_queue_at_one_gateway_is_counted_by_the_other`.
