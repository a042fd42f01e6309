# any-user-can-use-socketcand

**Found by** the developer of the bridge (a model). It is K23 of the admitted bugs, and has no folder in shared/bugs.

**How it showed.** Any user of the machine could read a run's frames and send its devices' readings.

**Cause.** The protocol has no password, and the server took every connection.

**Fix.** The server looks up who owns the client's socket, and serves only its own user and root.

**Cost.** It reads the kernel's table of connections once for each client. One that closes before it is greeted has no owner any more, and is refused with a message.

**Test.** `test_only_the_runs_own_user_is_served`, which needs root.
