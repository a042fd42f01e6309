# short-refill-starts-too-slowly

**Found by** an outside check (a model that did not write the code).

**How it showed.** One of three computers is dead. The second restarts with an old disk, and the third disk is replaced 29 ms later. Three accepted messages are lost. Version 0.5.0 loses data there too.

**Cause.** The spare capacity needs 6.5 ms for the scarce entries, but the first page begins after 23 ms. The restarted computer joins, the group restarts, and no lists are called for until 20 ms have passed.
For 7 ms of that the bus is almost idle. Only 37 frames of pages get through.

**Could a protocol keep the data?** Yes. A restart of 1.2 ms, a round of 3 ms and 6.5 ms of copying make 11 ms.

**Fix.** The third computer had waited 16 ms for its turn to call. One that has just started now waits for one sync's time at most, and without a group its round no longer waits long for a dead computer.
The first page begins after 13.7 ms.

**Still open.** The rest of that time goes on a snapshot, a mend, the rinses and the round. The promise allows for those only once in 200 ms.
In `short-refill-at-the-limit`, which is the same input with another seed, the old disk lacks 205 entries. They take about 23 ms of the 27.6 that there are.
Nobody knows what an old disk lacks until it has been compared with another, so any protocol has some delay, and some length of log that it then loses.

**Tests.** `slow-start-of-a-short-refill`, `slow-start-with-a-retention-limit` and `short-refill-at-the-limit`. Where an old disk is cut depends on its bytes, so a change of timing can move the first two to the limit.
