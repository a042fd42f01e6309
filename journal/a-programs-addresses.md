# A program's addresses

## The problem

The manual promises one history for one seed to a program that reads nothing but its callbacks. A `std::unordered_set<Task*>` or a Python `set` of objects
broke that, since Linux places each process at random. Replays, shrinking and a pool's comparisons all rest on that promise.

Randomisation had been switched off once before, for speed, and was switched on again: with equal addresses at every node, a pointer in a replica's state passes `check_state`.
So addresses must be the same in each run, and differ between nodes.

## What moves an address

`tests/system/hosting/test_addresses.py` prints addresses of each kind under three folders, paces, transports and environments.

| cause | cure |
| --- | --- |
| Randomisation | `personality(ADDR_NO_RANDOMIZE)`. An FMU's process was a fork of the bus, and is now started afresh. |
| The environment lies on the stack, and holds the run's folder and a process id. | It is padded to 32 KiB. |
| Kestrel's own blocks lie among the program's, and their sizes follow paths and the lengths of turns. | The library defines `malloc`, and serves itself from another heap. |
| The shared board is mapped only under one transport. | It has an address of its own. |
| Python copies the environment, lists the script's folder, and compiles a module only the first time. | Objects come from a heap that begins afresh at `import kestrel`, before each of the user's modules, and at `run`. |
| Python's cache of methods keeps a looked-up name until an older name displaces it. `"on_step"` has the size of an instance. | Instances have regions of their own. |
| Kestrel reaches a C++ callback by several paths, and the pace decides which. | Before each callback, the stack goes down to the next multiple of 128 KiB from `kestrel::run`. |

The row before that was a surprise: with a fresh heap alone, one run of three still had its instances 64 bytes off.
At first classes got their regions only at `run`. A set that was filled while modules loaded then still varied, since an import lists the script's folder again once `__pycache__` has appeared. So each `class` statement is watched.

Nodes differ by a small number, which shifts the stack, the heaps and, through the stack's limit, the libraries. The seed enters it too, so a campaign tries 16 placements.

## Options that lost

| option | why not |
| --- | --- |
| Only switch randomisation off | It leaves the five other causes. A campaign's failure would not repeat in `kestrel run`, whose folder has another name. |
| Replace `operator new` alone | A program with a static C++ library has its own `delete`, which would be given our blocks. |
| Preload an allocator | AddressSanitizer refuses to run unless it comes first. |
| Number Python's objects as they are first hashed | Objects that are in a dictionary already must keep their hashes, and `id` would still vary. |
| Leave a callback's stack out of the promise, as was done for a while | A second reader refused it. A callback may well sort pointers to its own variables among others. |
| Run callbacks on a stack of their own | Debuggers, sanitizers and exceptions would each need help to cross it. An `alloca` needs none. |
| Start programs through `ld.so`, to shift their own image | `/proc/self/exe` would be the loader. |

## What it costs

A program's own code and globals now lie at the same place in every node, as they would in one firmware image. `check_state` no longer shows a pointer to those.
The manual lists what is not covered.
