# short-refill-starts-too-slowly (open)

**Found by** an outside check (a model that did not write the code).

**How it shows.** One of three computers is dead. The second restarts with an old disk, and the third disk is replaced 29 ms later. Three accepted messages are lost. Version 0.5.0 loses data there too.

**Cause.** The spare capacity needs 6.5 ms for the scarce entries, but the first page begins after 23 ms. The restarted computer joins, the group restarts, and no lists are called for until 20 ms have passed.
For 7 ms of that the bus is almost idle. Only 37 frames of pages get through.

**Could a protocol keep the data?** Yes. A restart of 1.2 ms, a round of 3 ms and 6.5 ms of copying make 11 ms.

**What would cure it.** A computer should call its first round as soon as it has heard a majority, before it joins or founds a group. Some delay will always be left, and the promise allows for none beyond a rejoin's or a restart's bus time.

**Test.** `slow-start-of-a-short-refill`.
