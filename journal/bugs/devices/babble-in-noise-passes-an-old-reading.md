# A babble in noise passes an old reading (open)

**Found by** a campaign on `tests/system/devices/pair.toml`, with seed 40599.

**How it showed.** A device babbled for 6 ms in 60% noise. gw-b submitted its frames 84 and 86 while it had heard newer ones. The shrunk run fails with 14 of 100 seeds, and with 13 before 1cc799fa. 0.8.0 has no such check.

**Cause.** Not traced. The gateway seems to work off frames that the other has missed, and the check's `is_calm` takes no account of noise.

**To try.** Find out why it keeps those frames. If it must, the check should spare them.

**Test.** `babble-in-noise-passes-an-old-reading`.
