# frozen-life-writes-after-its-replacement

**Found by** a tester (a model that did not write the code), by reading, at 48a7129e.

**How it showed.** A launcher and its computer were frozen, and a second `kestrel node` took over in the same `--dir`. When the first was continued, it finished its write
at its old offset, over entries that the new life had confirmed as stored. That damaged one copy.

**Cause.** Only a node's own launcher made sure that its earlier life was dead, and one run's launchers may share a folder.

**Fix.** A computer locks its byte of `.kestrel-lives` in its folder, once the bus has seated it. It kills the holder, which can only be a life that the bus has given up.
If the bus has hung up on the newcomer, that one ends instead: the first version let a life that had frozen just before the lock kill its replacement.

**Cost.** If the holder is out of reach, as in another container, the new life ends after 3 s and says so. Where the file cannot be made or locked, there is no guard.

**Rejected.** Waiting for the holder, which keeps the computer out for as long as the freeze lasts. `flock`, which names nobody and passes to a program's forked workers.

**Tests.** `test_a_frozen_life_does_not_write_after_its_replacement` and the one after it. A stop from a callback did not show it, since few turns write, so the test stops it in `pwrite`.
