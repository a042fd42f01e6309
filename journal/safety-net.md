# A safety net for changing the core

A review of 0.5.0 replaced the program with a script that only exits with 134, and ran 13 expected failures. All stayed green, four of them about lost data.
They expected any `AssertionError`, which is also what the fixture raises for a crash. The review also found no way to show that a refactoring had changed nothing,
and 117 test files in one folder, with their inputs in four collections.

## Expected failures

| option | verdict |
| --- | --- |
| Raise another exception for a crash. | Not enough. A rejected input, or another broken promise, would still pass. |
| Pin every one in `known_failures.toml`. | Regenerating that file accepts a worse result as readily as a better one, so it must not hold lost data. |
| One assertion raises the expected exception, and the mark names the checks that its runs may fail. | Chosen. |

All 62 marked cases now fail against the crashing program, as does every listed input, and a test keeps it so. It paid off at once: a stale build that could not read
Kestrel-9's file failed eight of them, which would have stayed green before. The three expected failures in C++ each wrap one comparison, and needed no change.

## Comparing builds

| option | verdict |
| --- | --- |
| Hash each run in memory, as `compare_waking` does. | It needs the same new code in both builds, so a release could not be compared. |
| Compare the text of `history`, `export` and `log`. | For 1.5 s of Kestrel-9 they take 0.44 s, beside 0.41 s for the run, and times are only in microseconds. |
| Hash the record's chunks and the disks' files, and print only when they differ. | Chosen. It sees nanoseconds, and reports a change of encoding too. |

The seeds are written out as files, so both builds play the same runs even if the generator has changed.

## One corpus

The stored runs, over 200, now have one runner, which uses real processes and both checkers. Before, only 71 had that. It showed one input on which the checkers disagree,
and six that broke promises without a pin.

Each input was meant to prove that it reaches its bug's branch. But most were found on the rounds core, whose branches are gone. So each names the rarest mechanisms that it takes
today, read from `summary.json`, and rehearsals delay its faults once it no longer does. That is coarse. Counters on single branches would be exact, and are worth adding with each new input.
No input was deleted for reaching little, since they are cheap.

## Invariants

The core had one assertion. More inside it would cost flash, and could not compare nodes. So a subclass of each stack checks it after every frame and timer, and only a simulation that asks gets that subclass.
Logs are compared by their digests, not by era and length, since a vehicle that has lost every disk may use an era's number again.

The first rule, that a majority of voters had held the very log that is confirmed, was wrong in 3 of 600 seeds. A vouch also counts for every prefix of its log, including one from before the computer had a vote.
With that mended, none of 8,600 campaign runs broke an invariant, 4,000 of them relentless. The histories of 308 runs were the same with and without them.

| mutant | first seed with a wrong answer | first that breaks an invariant |
| --- | --- | --- |
| A minority confirms. | 38 | 1 |
| Entries are delivered before they are confirmed. | 26 | 1 |

They add nothing for the mutants of era numbers, and say nothing about disks or outcomes yet. A campaign of 150 seeds takes 16.5 s of processor time against 14.9.
`kestrel adversary` searches for delays, and goes without them.
