# The time of every command

Only the simulator had been timed with care. `bench/commands.py` now times every command, on generated vehicles that nothing was tuned to: the profiles used other seeds. [The manual](../docs/command-times.md) has the results.
Eleven odd runs were timed too, such as one with 17,000 signals, one with equal payloads, and one whose buses keep becoming crosswise.

## The roofline

A command cannot be faster than copying the text that it reads or writes, which ran at 1.2 to 1.6 GB/s. `check --history` must also take its input's SHA-256, at 1.6 GB/s.
By that measure `history` was already within a fifth of the limit. `check --history` was 25 times over it and lost 42 s on the large input, and the VCD export 30 times over and lost 8 s. No other command lost more than 1.4 s, so those two came first.

## What each change gains by itself

These are single runs on a busy machine, in processor seconds, so small differences were judged by counting instructions. Each output was compared with the earlier build's, byte for byte. That caught one slip, in CAN FD's length code.

| change | job | before | after |
| --- | --- | --- | --- |
| RapidJSON parses each line in place. nlohmann's library made a map of strings for each. | `check --history` of 133 MB | 2.67 | 0.86 |
| A short line of ASCII skips the check of its encoding. | the same | 0.80 | 0.74 |
| The exports sort in a vector, not a map of strings, and gather their output. | VCD of 30 s | 5.38 | 1.53 |
| | candump | 0.52 | 0.28 |
| | pcapng | 0.28 | 0.19 |
| | `--delivered` | 0.17 | 0.10 |
| A frame's edges are found without branches, and once for both buses. | VCD | 1.43 | 0.95 |
| A record's vehicle is parsed once, not for each pass. | `check` with 17,000 signals | 0.56 | 0.22 |
| With that, a message's signals are formatted once for all its lines. | `history` of the same | 1.79 | 0.77 |
| Plain names skip the TOML writer's stream, and a table's keys are sorted only to report a wrong one. | `import` of those signals | 0.36 | 0.24 |
| The log is compared in strides, and the record's codec keeps guesses only for identifiers in use. | `check`, in millions of instructions | 2,065 | 1,893 |
| The checker's timeline is searched from its end. | the same | 1,893 | 1,846 |
| | `check` of the crosswise run, in seconds | 2.18 | 1.73 |
| A reader of a disk tries the next block first, and keeps the indexes that it made on opening. | `check`, in millions of instructions | 1,846 | 1,731 |

RapidJSON was chosen over simdjson, which is faster, because it is only headers. A shared library would be loaded by every node's process. It is a second library for JSON, so one class hides it.

## What did not help, and what is left

- `decode` compares the two buses' next frames afresh for each pair. Remembering how many matched saved 12% of its instructions and no time that could be measured. The patch is `experiments/commands/merger-remembers-runs.patch`.
- The cache of the parsed vehicle was first a large thread-local object, and Python could then no longer load the library.
- We expected the record and the checker to be worth tuning for the simulator. In `mission.toml` they take 5% and 3% of the instructions, with no function over 1%, and these changes saved 0.6% of the whole.
- `check --history` is still 8 times over its limit, of which parsing is a third.
- Buses that become crosswise ten times a second make `check` fifteen times slower, since it follows up to 16 readings of the run.
- Over half of a short run's `report` is the timing analysis.
