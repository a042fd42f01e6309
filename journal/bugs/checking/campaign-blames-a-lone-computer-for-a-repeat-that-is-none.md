# campaign-blames-a-lone-computer-for-a-repeat-that-is-none

**Found by** a model tester.

**How it showed.** 12 of 200 campaign runs of a vehicle with one computer broke the invariant that a log takes none of a node's last 32 frames again. Each kept every promise.

**Cause.** A computer that is alone takes a frame that nobody acknowledges for sent. The invariant's window moved only on frames that were sent, so it still held frames from before.

**Fix.** The invariant is unchanged, and *its window moves with each frame that the node takes for sent*. Checking those frames too blamed a stock adapter, which tries a beat again before its abort comes, so they stay unchecked. Counting only the data among them left 10 of the 200.

**Cost.** None.

**Test.** `test_a_lone_computers_constant_messages_are_no_repeats`.
