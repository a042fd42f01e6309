# wall-clock-step-is-a-false-alarm

**Found by** a tester (a model), on SocketCAN under QEMU.

**How it showed.** The wall clock was set while nodes ran, and one then restarted. `check` reported Agreement as broken.

**Cause.** Each life fixed its own offset from the steady clock to the wall clock as it started.

**Fix.** The folder keeps one offset for each boot of a machine.

**Test.** `test_five_nodes_keep_one_order_and_every_accepted_message` sets the clock before a restart.
