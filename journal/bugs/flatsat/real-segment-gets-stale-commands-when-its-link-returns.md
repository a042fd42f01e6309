# real-segment-gets-stale-commands-when-its-link-returns

**Found by** a tester (a model that did not write the code), at eebc6c1a. Its input is `shared/bugs/real-segment-gets-stale-commands-when-its-link-returns`.

**How it showed.** With `run --segment`, commands up to 2 s old reached the real device when its interface came back.

**Cause.** Unwritten frames never expired, and the kernel got as many as it would take.

**Fix.** They expire after `command_timeout_ms`. The kernel gets one at a time, or up to eight while echoes are coming and one a millisecond does not keep up.

**Cost.** On a real adapter, the frames of a burst may go a millisecond apart.

**Test.** `test_a_simulated_vehicles_commands_expire_while_its_interface_is_down`.
