# The baseline

The tag `baseline` is commit `40e5d7bda57b0480f250800ca4f7a3dfe78360c5`: the first on which Kestrel-9 flew
`mission.toml` with a process per node and exited 0 for seeds 1 to 10. Ten runs shared a busy 32-core AMD EPYC,
so the wall times are loose; [the speed page](../docs/speed.md) has the careful comparison.

| seed | submitted | refused or late among correct members | worst attitude, µs | slowest removal, µs | wall, s |
| --- | --- | --- | --- | --- | --- |
| 1 | 59,621 | 0 | 1,111 | 17,991 | 2.9 |
| 2 | 59,572 | 0 | 1,809 | 18,896 | 3.4 |
| 3 | 59,568 | 0 | 1,159 | 17,995 | 3.0 |
| 4 | 59,619 | 0 | 1,135 | 18,589 | 2.8 |
| 5 | 59,602 | 0 | 1,163 | 17,931 | 4.1 |
| 6 | 59,570 | 0 | 1,101 | 16,406 | 3.2 |
| 7 | 59,492 | 0 | 1,320 | 17,850 | 3.0 |
| 8 | 59,537 | 0 | 1,073 | 17,288 | 3.0 |
| 9 | 59,541 | 0 | 1,344 | 18,620 | 5.1 |
| 10 | 59,614 | 0 | 1,156 | 18,088 | 3.7 |

Without faults it had 17.7% overhead and a worst attitude delivery of 729 µs; on `one-bus-edge.toml`, 1,428 µs
over five seeds. It was far from right: 190 of the first 1,000 campaign seeds failed
([protocol-bugs.md](rounds-core/protocol-bugs.md)).

An earlier commit, `83e9306`, passed seeds 1 to 3 and looked finished. Seeds 5, 6 and 9 took 2.16 to 2.23 ms.
