# zero-bytes-in-the-first-stream-escape-the-veto

**Found by** a tester (a model that wrote none of the code).

**How it showed.** A frame of zeros in a vehicle's first stream, misread as another stream's, was delivered in 10 of 10 runs.

**Cause.** Its hash was 0, so the veto's two sums differed just as if the readers had missed a frame.

**Fix.** Each frame's hash is keyed with the digest of the confirmed log.

**Cost.** None.

**Test.** `VetoSweep.ZerosInTheFirstStreamHaveAHashLikeAnyOther`.
