# What the simulator asks of the host's disk

**Problem.** A hundred Kestrel-9s wrote 2.6 GB in ten seconds of flight, and read 5.8 GB ([the table](where-the-time-goes.md)). With the disks in memory they flew 2.4 times as fast.
On one core the disk took 0.3 s of a flight's 1.27. Paced fleets fell behind at each refill, and on twenty cores one vehicle ended long after the others.

A real sync still comes before every accept, and no history has changed.

## What was read

It was the scrub. It checks a short log about seven times a second, and each time dropped the whole file from the page cache first. So a log of 0.6 MB was read from the medium twenty times over.
That pace is set by the simulated bus, but the host's medium decays by the wall clock.

| option | verdict |
| --- | --- |
| Never drop the cache in a simulation | A byte that reached the medium wrong would never be found. `test_page_cache.py` has that case. |
| Drop it only once a minute | Likewise, in a short run. |
| Drop only the bytes that are new | Linux keeps a large folio that straddles the start of the range, without saying so. Not built. |
| Skip the check too, unless the file's times have changed | The newest segment's always have. Damage from outside must be found as soon as before. |
| **Drop a whole segment when a third of it is new, when it has stopped growing, and once a minute** | Taken, as `link/rereads`. Every check still reads the file. A node on SocketCAN drops the cache each time, as before. |

## What each change gains by itself

These are for ten seconds of `mission.toml`. Shares are of a profile of one process on one core, before the change.

| change | before | after | share |
| --- | --- | --- | --- |
| Rereads are rationed | 59 MB in 730 requests | 10 MB in 130 | 3.9%, and the waits behind those reads |
| One `lstat` of the mark before a write, in place of two `stat` calls. A mark with one name cannot change folders without a new change time. | 23,300 calls | 9,800, and 3,800 of `statx` | 2% |
| The label stays open | 3,340 `open` calls | 990 | 1.2% |
| `statx` without the times, after a sync. Once its times have been seen, a file's next write gets a time of its own, and ext4 without a journal must then write the inode. | 5,200 to 6,200 writes on four cores | 4,700 to 5,300 | |
| `stock_from` does not ask what is synced. It only needed to know what is held, and each question forced a real sync that the whole vehicle awaited. | 2,106 real syncs | 1,890 | |

The first four were timed together, on a quiet machine with trained builds. Against 0.7.0, which 0.8.0 had beaten by 1.04 before:

| wall seconds | 0.7.0 | after | with the disks in memory |
| --- | --- | --- | --- |
| A process per node, one core | 2.75 to 2.89 | 2.35 to 2.48 | 2.14 to 2.35 |
| One process, one core | 1.23 to 1.33 | 1.07 to 1.13 | 0.83 to 0.87 |
| One process, four cores | 1.07 to 1.29 | 0.71 to 0.82 | 0.57 to 0.59 |
| 100 vehicles on 31 cores | 28.4 and 28.9, in the earlier table | 15.4, 16.7 and 20.0 | 12.0, likewise |

The hundred now read 1.1 GB. They still write 2.5 GB in 606,000 requests: the data, the inode and a flush for each sync. The disk served at most 39,000 requests a second.

## The last of twenty

The core that takes the disk's interrupts is slower, and [a fleet's last vehicle was to trade cores with its first](one-core-limits.md). **That never happened with a core for each vehicle,** since only a fleet with more vehicles than cores had a scheduler.
So the 1.13 that we measured for it was noise. Now such a fleet has one. Twenty on twenty cores, that one among them, took 4.10, 4.18 and 4.99 s, against 5.61, 5.21 and 6.05 s in turns with those.

## Paced fleets

`experiments/speed/lag-trace.patch` prints the worst lag in each quarter of a second. Twenty on eight cores kept within about 20 ms, but for the second after each crash of the leader. That is its refill, with the awaited syncs above.

A paced vehicle also costs more: 0.36 to 0.42 s of a core for each second, against 0.24 alone. Its profile has the same shape, so we blame the caches, which twenty vehicles of 49 processes overflow. Eight cores are then 90% busy, and a lag takes seconds to make up.

| change to the leases | processor time of a saturated fleet | verdict |
| --- | --- | --- |
| A vehicle waits 0.7 ms for its disk before it lends its core | 2% to 6% less, in six of six pairs | Taken. |
| It waits 3 ms | Less again in four of six | The host's speed drifted by more than that. On a slow disk it would waste the cores. |
| Slices of a third of the lag, in place of an eighth | No clear change | |
| It waits 20 to 25 ms before it moves to another core | A half to a quarter of the moves, and no clear change of the worst lag | The usual lag doubles. |
| It rests for up to 12 ms longer | Twice the moves, and no clear change | |
