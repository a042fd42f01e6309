# Design review of Kestrel at 3783f5d, outside the core

*Written before the swap, about [the rounds core](rounds-core/README.md). Paths and line numbers are those of 3783f5d.*

**Keep everything around the core.** A test enforces the layering, and `verify`, `record` and `report` need no core code. Counts are lines; ~ marks estimates.

## 1. The swap

| fate | what | lines |
| --- | --- | --- |
| delete | Core, less the last row | 12,000 |
| delete | `deploy/`: `core*`, `exposed_ids`, `id_runs`, `shared_names`, `plan_source` | 1,300 |
| delete | `analysis/`: rounds, recovery, removal, contenders and their kin | 1,850 |
| delete | Waking by rounds: `Vigil`, `Rounds`, `holdings`, `alarms` | ~350 |
| decide | `can/*fragility*`, `cleared.hpp`, `campaign/crc_escape` | 950 |
| reuse | `log/` 3,400; clock 870; eras and founder 540; plan check and arena 300 | 5,100 |

**The reusable parts alone exceed the draft's 5,000 lines,** and need porting: 21 of `log/`'s 29 files use `Tip`, and the clock's source is the leader. Keep `fragility` until the new core survives a majority misreading one frame alike.

Leaks:

- `protocol/stack.hpp:165-226`, `marks.hpp` and six hooks of `Deployment` serve this core. Keep lazy waking itself: with processes, `--eager` took 13.7 s against 2.0.
- `analysis/analysis.hpp`, `firmware/runner.hpp`, `adversary/search.cpp` and `cli/plan_command.cpp` include its headers. `api/CMakeLists.txt:20` installs all 65.
- "Keeps a log" is tested by the protocol's name (`node/software_ports.cpp:51`; likewise `campaign/suite.cpp:35`). A second core would silently lose replay and long messages.
- **Without a leader, `node = "leader"` silently strikes any node** (`sim/injector.cpp:127-131`). Under `native`, 6 of 48 strikes hit a computer. 38 cases and regressions use it.

Little is written twice: two hosts of `Application` (`node/software_ports.cpp`, `firmware/runner.cpp`), two `sync_names`, and `kLongestWaitForClock`. Only tests call `wire::passive_escapes`. I would replace nothing with a library.

Cut anyway: `experiments/` (4,500; no patch applies) and the trained build. Misnamed: `link/` is process plumbing; `vehicle/` holds general file helpers; `tests/deploy` mostly tests the core; `Board` means two things.

## 2. Tests

Of 59,900 lines, ~13,500 are tied to this core: `recoveries` (216 scripts), `protocol`, `deploy`, 202 mutants, most of `campaign`, and `analysis/kestrel_test.cpp`. Port the log, clock and founder tests (2,400) with their code.

Both checkers, the campaigns and most of `system` carry over. So do `cases` and `regressions` (24,900), but **95 of those 122 have faults timed to the microsecond**, and can pass without reaching their bugs. That has begun: the flips of `two-flips-wrong-data` now cause an ordinary error. Aim faults by stream and role, and assert that they hit.

The last review's blanket known failures and unbeatable bound are mended. The tests that had been relaxed were as reported, but for two:

- `tests/campaign/unguarded/unguarded_test.cpp:24` takes a restart in place of wrong data.
- `tests/campaign/crc_escape_test.cpp:97` also excuses misread messages of the wrong size.

No test runs `tests/corpus/time/outsider-speaks-into-a-bid`. The test code is readable, but has 32 local `run`, `fly`, `summary` or `history` helpers, and 20,800 lines of vehicle files.

**Build.** By Ninja's log, the product takes 54% of compile time, unit tests 28% and training 15%. Training buys 5% with processes and 4 to 10% in one process. It holds up the last 45 s of a 114 s build, since even the commands wait for it (`cmake/Training.cmake:56`). The other code has grown by a fifth since 003adcf; I did not rebuild that commit, so part of the gap from 48 s is unexplained. Turn training off, and have `scripts/demo` build only the program.

## 3. Afterwards

```
src/
  can/           400  (1,200 with fragility)
  protocol/      250  stack.hpp
    canely/    1,000
    core/      6,200
      frames/    700  plan, codec
      vouch/     600  raw log, majority
      machine/   900  streams, views, late
      node/      900  sending, joining
      log/     2,000
      eras/      400
      clock/     700
  deploy/        900
  analysis/    1,600  on busy_period.cpp
  wire/        3,000  with selector, monitor
  sim, node, process/  7,400
  the rest    21,800
```

1. Mend section 4. Tag, and drop `experiments/` and training.
2. With identical histories: capabilities in `Deployment`, analysis behind an interface, marks named by each protocol. Make an unmatched `leader` an error.
3. Add the one-channel wire, chosen by `Deployment`. 55 files outside the core name a bus; keep both formats readable.
4. Build the new core under a second name, woken eagerly. Copy the reusable parts; do not share them.
5. Run the promise tests on both, each with its own known failures. Add scripts, mutants, analysis and lazy waking.
6. Switch the default when it wins, and resumes `tests/released`.
7. In one commit, delete the old core, its tests and hooks. Rename. Rewrite its pages (nine, 11,400 words).

**The journal** has 78 entries and 75,000 words, with no index or dates. By title, ~45 concern this core. Move those to `journal/rounds-core/`, unedited, naming the tag. Add an index, checked by a test: one line each, with question, lesson and status. Distil one page of faults that any core must survive, each linked to a scenario.

## 4. Outside contracts

**Can `accept` precede the disk? Only in one corner that I found.** I logged every real write and sync beside an application's accepts, through repeated crashes. All 8,873 accepts were on f+1 disks, even with up to 40% of `fdatasync` calls failing. Add this test: simulated power cuts never drop owed syncs (`disk/disk_log.cpp:165`).

| where | mismatch |
| --- | --- |
| `disk/file_medium.cpp:135` | A failed `fsync` on reopening is forgotten. The code trusts `POSIX_FADV_DONTNEED`, which by its manual may keep pages. The inherited debt is then paid by syncing no file (`:119`). With that failure injected, 16 of 8,882 accepts had one synced copy, not two. I did not try a really failing disk. Remember the failure, and rewrite or discard the tail. |
| `link/address.cpp:88` | A folder's only lock is an abstract socket, which is private to a network namespace. From another, as in a container, a second run cleared a live run's disks, which then broke Durability. Add `flock`. |
| `vehicle/toml_table.cpp:28` | The guard on toml++'s recursion restarts at commas, even quoted ones. A key of 200,000 `","` parts crashes `analyze`. A valid comment of 501 dots is refused. |
| `vehicle/text_file.cpp:84` | `rename` replaces whatever is there. `report --out` turned a symbolic link and a named pipe into plain files. |
| `link/launcher.cpp:121` | Children of users' programs inherit `ADDR_NO_RANDOMIZE`, with no way to opt out. |
| `trace/dbc.cpp:107` | `GenMsgCycleTime` is a float. canmatrix reads 2.5 ms as 2. |

tshark and `log2asc` read the exports cleanly. By reading only, I found nothing wrong with ptrace, futexes, TCP, zstd or JUnit, and socketcand's frames match its source.
