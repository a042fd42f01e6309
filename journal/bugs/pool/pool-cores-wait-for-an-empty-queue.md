# pool-cores-wait-for-an-empty-queue

**Found by** timing a campaign on eight machines while a second job had no task left to hand out.

**How it showed.** The cores were 72% busy.

**Cause.** The client's request "without waiting" waits until its time limit of 2 s, and a worker keeps a core for each open request.

**Fix.** Workers send the request themselves, with no time limit, which the server answers at once.

**Test.** None, since it only costs time. `bench/pool_machines.sh` shows it.
