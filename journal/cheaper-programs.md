# What a node's process costs, and what could be taken off

**Problem.** Ten seconds of `mission.toml` took 0.92 processor-seconds in one process and 2.36 with a process for each node, with the folder in memory. Python programs spent 3.4 s more just on starting.
There were no hardware counters, so builds took turns of 50 ms on one core, and their processor times were compared.

## Where a turn goes

There were 129,500 turns in 54,000 batches. These figures are from a profile.

| part | µs |
| --- | --- |
| Waking the node | 1.4 a turn |
| Switching to it | 3.0 a turn |
| Its system calls, and the first instructions after them | 1.7 a turn |
| Cold caches, and the reply | 2.2 a turn |
| Switching back to the bus | 4.5 a batch |

So the kernel and the first misses are three quarters of the difference. Of the turns, 51,000 load data, 19,000 a beat and 16,000 a life-sign, 8,000 abort a spare vouch, and 30,000 give no command.

## What each change gains by itself

| change | gain |
| --- | --- |
| A scrub asks the medium for its segment a few syncs ahead, and so does not wait for it. | Reads took 21 ms of a run's wall time, in place of 119, in every mode. |
| Nodes of one Python script are forked from two of them. | A start takes 1.7 s in place of 3.6, on one core. |
| A program learns that it has printed nothing from one `epoll` call, in place of two `ioctl` calls. Its lines are published without a locked instruction. | Together 1.04 (1.03 to 1.04) with C++ programs. |
| Those two, a short form for a piece with one delivery, and a Python message that is filled in again if the program has not kept it. | 1.04 (1.01 to 1.05) with Python programs. They were not measured apart. |
| Before a batch of deliveries, Python prefetches the names of their streams. Counting a reference to one had missed the caches each time. | 1.05 (1.05 to 1.05) with Python programs. |

The short pieces stay separate deliveries, so no line of a history moves, unlike in `join-entries.patch`.

## The fork server

| option | verdict |
| --- | --- |
| Fork at `kestrel.run` | Whatever the script has opened, drawn or read from its arguments would be shared. Not built. |
| A server that runs scripts through `runpy` | It must find the interpreter, and tracebacks and `sys.path` change. Not built. |
| **Fork as the script imports `kestrel`, if it has only imported from the standard library** | Taken. The script runs in the ordinary way, and never once too often. |

Forks share the seed with which Python hashes strings, so replicas that wrongly depend on a set's order would agree. So computers are never forked, and each script has two servers.
The launcher first waited 1 s for a server, which a busy core often missed. It now waits 5 s.

## What lost

| guess | measured |
| --- | --- |
| The program's code in huge pages | 1.02 (0.99 to 1.06), for 8 MB a vehicle. |
| Each node's heap in a huge page | 0.89. Making the pages takes 0.5 s, although a bare turn that touches 40 pages gains 1.2 µs. |
| A fixed address and a static C++ library | 1.01 (0.98 to 1.03). |
| Training five more folders, as one object | 1.005 with processes, and 1.036 in one, for nine more minutes of the compiler's time. |
| No `rseq`; no AVX-512; binding all symbols before the forks | 1.00; 1.00; 1.01. |
| Prefetching every line of the plan's tables | 1.01 with programs, and 1.00 without. |

The first two are `experiments/speed/huge_pages.cpp`.

**Standing loads were not built.** A data frame depends on the sender's clock, on whether it is called, and on whether data is held. The bus would need a second copy of those rules to know when a frame
that it holds is still right. A user's program cannot be asked for its next message early either, so only generated traffic would gain, by about 13%.

## Turns that give no command

With the muster, 35,000 of 124,000 turns give none. Removing any changes histories.

Two computers look for members to dismiss before every beat. With `fewer-dismissal-looks.patch` they do so only if a member is within one beat of being overdue. That saves 5,500 turns, and gains 1.03 (1.02 to 1.03) with processes.
Of 3,000 campaign runs of Kestrel-9, 36 failed against 38, and the slowest removal within the bound took 17.5 ms against 17.6. Two runs gained a failure.
Under other seeds, their scenarios failed about as often without the change: 5 against 5 of 20, and 12 against 15 of 144.
It was left out. A computer's slowest reply to urgent data on a Cortex-M4 rose to 7,045 instructions, against a limit of 7,000, and three refills of vehicles with only urgent and prompt messages no longer
failed as they are known to. Neither was traced.

Quiet sensors wake every 20 ms, which is 13,000 turns. That is when one that has lost its log begins to rejoin. Twice as long a sleep would gain about 3% by estimate, and spend a tenth of the time
that a rejoin may take. It was not built.
