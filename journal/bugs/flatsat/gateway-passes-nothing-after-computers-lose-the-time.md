# gateway-passes-nothing-after-computers-lose-the-time

**Found by** a tester (a model that did not write the code), at eebc6c1a. Its input is `shared/bugs/gateway-passes-nothing-after-computers-lose-the-time`.

**How it showed.** After the computers restarted without their histories, or a gateway with its wall clock ahead, nothing crossed until the time had caught up.

**Cause.** Vehicle time was kept only in an unsynced history file. A clock that is ahead stands still, which stopped the gateway's gaps, and flagged all its deliveries `late`.

**Fix.** The gateway goes by its own clock. A clock that stands still does so only for the application, and messages are timed by the group's. The time is kept in a synced `state` file.
After a reboot only a computer that hears no group believes its wall clock, and never to go back.

**Cost.** After a reboot, a computer listens for four beats before it starts, and other nodes have no time until they hear the group.

**Test.** `test_a_gateway_carries_on_whatever_the_clocks_do`.
