# Nodes on SocketCAN

**Question.** How does a node run on a Linux CAN interface, and how can CI test that without hardware?

**The host.** `flatsat::LinuxBoard` is a `firmware::Board`, so a Linux node runs the firmware's own loop. A program is attached as in the simulator.

**The verdict.** Each node writes its own history by the wall clock, and records the faults that it sees. One recorder for all would need a second network, and would die with a machine.
The price is that a node vouches for its own pauses, so a slow machine lowers the share of the run that is judged in place of failing it.

**The drivers.** Order needs the echo to come from the bus. A flag of the interface shows whether the driver echoes at all, but not when. The four USB drivers that echo too early were found by
reading Debian's modules of Linux 6.1, and are refused by name.

**The test.** QEMU runs Debian's kernel with `-icount`, and every file is in memory, since virtual time would run on while it waited for a disk. It takes about 50 s of one core.
Eight copies at once on three cores all passed. In one run on `vcan`, 2,156 messages were accepted, the slowest control message took 15.0 ms and the slowest removal 51 ms.

**A surprise.** QEMU's SJA1000 garbles a remote frame whose length code is not 0. Life-signs on stock adapters therefore have the code 0.

**Not tried.** No physical adapter has been used, and the emulated cable has no arbitration or errors.
