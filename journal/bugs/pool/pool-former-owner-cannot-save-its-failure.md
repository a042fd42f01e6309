# pool-former-owner-cannot-save-its-failure

**Found by** the lead developer, a model, who repeated a test that sometimes did not end.

**How it showed.** An owner had seen a failure and was paused. The servers lost their disks, and another copy became the owner. When the first returned, one of two things happened, in six runs of six.

1. It took the deed back from a living owner, so that two copies were each sure of owning the vehicle.
2. It gave way, and never saved its failure. The vehicle could then have passed.

**Cause.** Each write of the deed used the sequence number that had been read a second earlier.

1. Servers that start empty count from 1 again. The old owner's number had come round to the new owner's deed.
2. The new owner renews the deed every second too, so that number was always out of date.

**Fix.** A copy reads the deed just before it writes. It claims the deed only if text and number are as it last saw them. Otherwise it adds its failure to what it has just read.

**Cost.** One more request a second from each owner.

**Test.** `test_a_new_standby_does_not_erase_a_failure_that_the_servers_have_forgotten`, which then passed eight runs of eight. Without the fix it fails only when the timing falls so.
