# standby-repeats-a-reading-of-equal-frames-without-a-fault

**Found by** a tester (a model that did not write the code), in 0.8.0.

**How it showed.** A device sent one byte at 0, 2, 11, 18 and 24 ms. In 8 of 20 such bunches the standby took the job and passed on one reading too many.

**Cause.** The standby dropped the second frame as a retransmission, and gave its turn away. It then thinned the later frames by other turns than the reader.

**Fix.** Two gateways that hear the same frames hold the same frames. A possible retransmission now stays, and is only noted. It goes uncounted if the reader leaves it over.
At first it could still become overdue, and a test showed the job moving for it. Now it cannot.

**Cost.** A retransmission that only the standby has heard twice may cost an audit.

**Test.** `ReadingLane.AStandbyThinsEqualFramesAsTheReaderDoes`.
