# any-local-user-commands-through-the-link

**Found by** a model's audit of the manual.

**How it showed.** The bus and socketcand refuse other users of the machine, but any of them could send a command to the ground link's port.

**Cause.** A datagram carries no credentials.

**Fix.** The invariant is that *only the run's user, root and those whom they name can act on a vehicle from its machine*. The link looks the sender's port up in the kernel's table, once for each batch of datagrams. Every socket on that port must be an allowed user's.
A port that is closed by then is nobody's, or anyone could send and close.

**What is left.** Linux lets a local program choose its source address, so one that sends from an allowed user's port number at another address, and closes in time, passes. A password in each packet would stop that, but no ground system sends one.

**Cost.** A script that sends and closes at once must wait for its outcome, or the link needs `--allow-user any`.

**Test.** `test_another_user_commands_only_if_named`.
