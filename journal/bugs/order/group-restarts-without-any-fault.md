# group-restarts-without-any-fault

**Found by** a tester (a model).

**How it showed.** With bursts of 40 urgent messages and no fault, the computers carried their log every 15 ms, and in the end the group restarted.

**Cause.** A vouch has five bits of length. One that waited behind 32 frames was compared with the wrong place in the log, and looked like a fork.

**Fix.** A vouch that fits an earlier lap of the unconfirmed log is ignored. It confirms nothing, so a collision is no likelier than before. It costs nothing on the wire.

**Tests.** `Chain.AVouchThatWaitedUntilItsLengthCameRoundIsNoSignOfAFork` and `test_vouches_that_wait_behind_forty_urgent_frames_restart_nothing`.
