# What a turn must cost, and which interface is furthest from its limit

**Problem.** With a process for each node, half of a flight goes to handing over turns. We looked for a design with fewer or cheaper ones and the same histories, and found none that is safe. We then timed every interface.

## The roofline

Ten seconds of `mission.toml` on one core of a quiet AMD EPYC, after [the work on the disk](the-hosts-disk.md). The parts are differences between runs, and shares of profiles. The floors are estimates.

| part | seconds | floor | why |
| --- | --- | --- | --- |
| Protocol, wire, record and checker | 0.76 | 0.70 | Hearing frames is 48% of the instructions. A data frame takes 860 at each node, and no instruction has 0.8% of the time. |
| Real disks | 0.30 | 0.23 | 1,900 syncs of three requests each |
| Starting and ending 56 processes, and the run | 0.16 | 0.12 | A fork takes 1.1 ms, with 27 libraries. |
| 208,000 switches, in the kernel | 0.80 | 0.75 | A bare one takes 3.1 to 3.8 µs (`experiments/speed/cold_pages.cpp`). |
| Cold caches, and the replies | 0.40 | 0.30 | 2.7 µs a turn |
| **In all** | **2.42** | **2.10** | 0.7.0 takes 2.83, so the floor is 1.35 times as fast. |

So the flight is within 1.15 of the floor for its turns, and only fewer turns could gain much. There are 149,000, of which the five computers take 72,000.

| turns | count | could they go? |
| --- | --- | --- |
| They load data | 51,000 | Only a node can make its frame, which depends on its clock and on all that it has heard. A program cannot be asked early. |
| They load or abort a beat, a muster or a time marker | 38,000 | A vouch hashes the frames just before it. |
| Looks before musters | 22,000 | A robust futex would tell of a death for nothing, but too late: the crash must be dated at the node's last turn, and its gates must not have answered since. |
| A computer's that give no command | 21,000 | Leaving them out [changes histories](cheaper-programs.md). |
| Other nodes' that give no command | 17,000 | The bus could put off a quiet node's wake while all has been calm, for about 3%. That is a forecast of the core's rules, and a wrong one would stop the run. Not built. |

## What lost

| guess | measured |
| --- | --- |
| A turn is slow because it touches so many pages | A page costs 12 to 15 ns after a switch, so halving them would gain 4% at most. |
| The kernel's switch is slower in a session that is shared with other cores | 4.7 to 5.4 µs a turn in a shared one, and 4.6 to 5.3 in its own. |
| A node stays runnable if its next turn is in the next batch | Not built. About 15,000 turns would save 4 µs each, if every guess were right. |
| A node's timer is served a batch early | Not built. An error frame may reach it in between. |
| The gates of computers are twins too, for `adversary` | Tried again. 8.6 gates are clocked in a disturbed bit, in place of 10.4. Most differ in whom they have blamed. |
| The compiler makes a short copy of the rules for streams of one classic frame (`experiments/speed/plain-streams.patch`). That was to give the gain of `short-path.patch` with the rules written once. | 669 instructions for a data frame in place of 681, and 0.5% fewer in a flight. So that patch must gain by its table, and by the checks that it leaves out. |
| `adversary` tries the same scenario twice | In 3 of 422 trials. |

## Small gains

| change | gain by itself |
| --- | --- |
| The guardian finds its tags with `memchr`. The trained build does not vectorise, and had made a loop of 200 instructions of that search. | 1.3% of `adversary`'s instructions, by its profile before |
| A sleep that ends at nearly any frame is not listed under each topic, and the earliest end is found again only if it has moved. | At most 2.5% of those, likewise |
| A gateway takes a segment's frame in one turn, and a computer a datagram. The first of two turns had only fired the timers of that instant. | 300,000 turns in place of 333,000 with two segments, and 1% fewer with a cross-link |

None of them could be seen in `adversary`'s wall time, which stayed at 1.58 times as fast as 0.7.0.

## The interfaces

`bench/interfaces.py` makes its inputs from a seed that no profile had used. [The manual](../docs/speed.md#other-interfaces) has its figures. Their profiles are as flat as the mission's, and most cost 15 to 25 µs a turn.

- **A small vehicle** is bound by its computers' beats, which cost as many turns whatever the load, and by the wait for syncs: at 20 times real time, a simulated one leaves a real one 0.25 ms.
- **A plant** gives every program a turn at each step, since any of them may have written an input. That is 160,000 of the closed loop's 290,000.
- **A C or C++ program** takes 15 ms to start, of which the loader has 6 and GnuTLS 2.
- **A campaign on users' programs** was furthest from its limit. Each short run makes about 60 syncs of its folder, beside those of its disks.

For that last one, we flew each run as a [trunk](branching-a-run.md) that never branches. Ten seeds took 1.1 s in place of 4.1 in C, 4.1 in place of 8.7 in C++, and 1.6 in place of 5.7 in Python, on a busy machine and disk.
**It is only an experiment,** `experiments/speed/lean-campaigns.patch`, for two reasons. A trunk cannot judge a program's death, and an ordinary run that is flown next may pass, so a crash that comes only now and then would be hidden. `test_kept_failures.py` caught that.
And its accepts follow no real sync. Running 6 or 8 ordinary runs at once on four cores, to fill their waits, gained nothing.

## The aims

All but the one for several cores with processes had been missed before this work, and **the last comparison meets none.** Both comparisons are of trained builds in turns with 0.7.0, with three or six runs of each.

| times as fast as 0.7.0 | aim | before | with the work on the disk | at the end, c56e07c4 | there, best run against best run |
| --- | --- | --- | --- | --- | --- |
| A process per node, one core | 1.25 | 1.04 | 1.16 | 0.99 | 1.12 |
| Twenty vehicles, four cores | 1.25 | 1.13 | 1.10 | 1.02 | 1.10 |
| One process, one core | 1.2 | 1.04 | 1.15 | 1.03 | 1.09 |
| One process, four cores | 1.8 | 1.42 | 1.60 | 1.43 | 1.59 |
| A process per node, four cores | 1.6 | 1.60 | 1.57 | 1.51 | 1.65 |
| `adversary` | 1.8 | 1.59 | 1.58 | 1.44 | 1.49 |

In the first of the two, the flights on one core spread by 5%. In the last they spread by 80%, and [the manual](../docs/speed.md) has its ranges. Between them the core gained the refill in chunks, its layers and read-backs, which added 5,000 turns and about 2% of the instructions.
That is too little to explain the difference for one vehicle, so we take most of it for the host's. `adversary` was slower even in its best run, which was not traced.

Paced fleets were never to be 100 ms behind in a minute. That held in none of six runs on eight cores, and in one of six on twelve with C++ programs. The host took cores away in four of each six. In the other two the worst lags were 142 and 295 ms, and 102 and 82 ms.
