# flatsat-check-blames-a-sender-killed-on-a-full-disk: the unrecorded stretch ended too soon

**Found by** a tester, a model that did not write the code, at 28905e5f.

**How it showed.** A sensor was killed while its disk was full, and `check` reported `not-submitted`.

**Cause.** The stretch ended at the node's last sign of life, and its last messages were delivered after that.

**Fix.** If a life with a short history has no orderly end, the stretch lasts until the node's removal or next start, as after a power cut.

**Cost.** The time of that removal is not judged.

**Test.** `test_a_sender_that_is_killed_on_a_full_disk_is_not_blamed`.
