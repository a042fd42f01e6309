# cut-computer-gives-an-old-latest-as-final: a node took its own log's end for the group's

**Found by** a model's outside check, twice in 2,063 random runs. Another model then made it repeat every time.

**How it showed.** A computer was cut off while the others went on, and a second fault then stopped the group. Its `fetch_latest` gave a message that was 21 accepted messages old, and did not call it provisional: 31 of 32 calls, with three or five computers, on either kind of adapter.

**Cause.** The survey asked the disks only about the positions below the asker's own end. Up to there its own disk was whole.

**Fix.** The invariant is that *`fetch_latest` reads up to an end that a majority confirmed after the call*. `ReadIndex` notes the first frame that the log takes with a later timestamp than the call, and the fetch begins once that frame's entries are given.

**What else was tried.** A prototype compared the time of the last progress with the call's, plus a beat. That time also moves on a snapshot, which confirms nothing, and it ignored entries that a dispute holds back here and not elsewhere.
Counting frames from the call is wrong after a pause, whose queued frames are older than the call. Preferring another disk on a tie still fails with five computers, two of them cut off.

**Cost.** No frame. A call waits for up to two beats more, and for as long as the group stands still.

**Test.** `test_a_computer_that_was_cut_off_gives_no_stale_latest`.
