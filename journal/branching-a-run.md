# Branching a run

## The problem

An [aimed](aiming-at-marks.md) run of Tern differs from its rehearsal only in its last second or so, of 19. A prototype that forked gave six times the runs, but its programs were linked into the simulator. Users' programs are processes.

## Options

| option | verdict |
| --- | --- |
| Fork an ordinary run | Not built. Its launcher, supervisor, acceptor, record, journal, locks and pinned disks each hold descriptors or process ids, and every later change to them would have to think of forks. |
| Checkpoint the processes from outside | Not built. It needs privileges that a build server lacks. |
| Mount namespaces, to give each branch its files | Not built. Containers and some distributions forbid them. |
| **A lean run that knows only healthy programs** | Taken, as `src/branch`. It has no record, its disks are in memory, and nodes without a program are in the bus's process. If a program dies, stalls or exits with a failure, an ordinary run is flown to judge that. |

One branch runs at a time while its trunk stands still, and the cores are filled with families. That made most of the copying needless:

- **Shared memory.** The branch uses the trunk's board. The trunk saves the event ring, and puts it back.
- **Files.** Programs remember absolute paths, such as `KESTREL_FILES`. So the trunk's folder is moved aside and a copy takes its name. The copy is kept for the next branch, and only what has changed is copied again.
- **Disks.** A computer's is in its own process's memory, so the fork copies it. It travels to the bus when a life ends.

## What keeps the history the same

- Faults of one instant strike in the order that they were scheduled. A branch schedules its own late, so they take a ticket that was drawn at time 0. Otherwise one that meets a plant's step would come after it, and not before.
- The fork is the C library's. Python's own would seed `random` anew.
- A copy opens its files again, since an inherited descriptor shares its offset.
- Threads are counted after the fork, since some libraries end their pools for it.

A model tester found three ways to another history that the first version did not notice: a temporary file, which all branches shared; two descriptors of one offset; and hard links. So a branch has its own `TMPDIR`, descriptors stay paired, and the rest is replayed.

Nothing can list all that a fork fails to copy. So a family's first failure is flown afresh too, and if the two differ, the rest of the family is. A branch that wrongly passes is not noticed, and `--no-branch` is for that doubt.

## What it gains

`experiments/aiming/compare.py` flew 1,024 branches again as ordinary runs: 384 of Tern with a bug, 256 of the closed loop, 256 of a C++ vehicle and 128 of a Python one. Every summary was the same, with its sum of digests.
So were those of vehicles with a `[[state]]`, commands, triggers, a cross-link, CAN FD and stock adapters. The reaction wheel's FMU starts a thread, so its runs were replayed, and the same too.

| seconds on a busy machine | runs | as branches | as ordinary runs |
| --- | --- | --- | --- |
| Tern, at 18 s | one, on average | 0.33 | about 4 |
| `burn.cpp`, at 0 and 5 s | 64 | 14 | 95 |
| the closed loop, of 0.6 s | 128, four at once | 10 | 80 |
| the Python heater, of 1 s | 128, four at once | 6 | 28 |
| the lander, with no programs, of 0.5 s | 128 | 23 | 25 |

That is not all from forking: the lean run has no real disks, and no processes for nodes without a program. Of Tern's time as branches, forks and page faults are an eighth. The rest is the simulation, and mostly its switches between processes.

## The adversary

Booting was over a third of a short search, so its trials were made branches too. Each thread had a process that held a booted run, grown to just before the first fault, and forked it for each trial. Five searches printed the same as before, and all took longer.

| Kestrel-9, one climb of 200 steps | 0 | 2 | 4 | 6 | 8 | 22 |
| --- | --- | --- | --- | --- | --- | --- |
| core-seconds, afresh | 3.7 | 6.3 | 5.0 | 3.6 | 2.5 | 8.4 |
| as branches | 4.8 | 7.5 | 5.0 | 4.9 | 3.4 | 9.4 |

A trial takes 12 to 40 ms, and a branch touches 1,100 pages, each of which is a fault. On this busy virtual machine those cost 3 to 8 ms in the kernel, which is more than the boot. So it is kept only in `experiments/adversary-branches`.
What would pay is a copy without faults: keep a run's objects in an arena, and put that back with `memcpy`. It needs a global `operator new`, and one static that is first used inside a trial would corrupt it. It is not built.
