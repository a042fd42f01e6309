# Build time

**Problem.** The first command of the README took 31 minutes of processor time, and `pip install` ten minutes on two cores.
The goal was 12 minutes. Building only `kestrel`, untrained, still took 18.6.

**Where it went.** `-fsyntax-only` over the 206 files took 496 s of their 819 s. No header was to blame: `<string>` takes 0.35 s,
`vehicle/vehicle.hpp` 0.9 s and `campaign/trial.hpp` 4.6 s, and no header of ours added over a tenth by itself. Half of the
parsing is the instantiation of templates, which each file repeats.

| option | gain alone | verdict |
| --- | --- | --- |
| Build only what the demo runs, untrained | 31 to 18.6 minutes | Taken. |
| `-O1` for cold code | 2 to 19% on four files | Too little. |
| A precompiled header of the standard library, fmt and JSON | 3 to 34% on the same four | Too little, since instantiation is still repeated. GCC 12 also crashes if it was made at another `-O`. |
| Each folder as one unit | 1,118 s to 358 s of processor time, and 44 s to 33 s on 32 cores | Taken. |

The first wrong guess was a costly header, and the second that precompiling would remove the parsing.

One unit a folder left the speed as it was. Twenty seconds of Kestrel-9 took 1.50 to 1.93 s before and 1.50 to 1.66 s after
in one process, and 3.49 to 3.95 s against 3.50 to 4.05 s with processes (five runs each, AMD EPYC). It costs a name clash now and then,
of which there were five kinds, and 10 to 40 s for an edit to one file. `can` stays apart, since a test replaces one of its files.

`pip install` takes 465 s of processor time.

**Training** replaces single files, so it builds them apart: 1,350 s of processor time with the Python package. On a busy machine it took
13% off the median run in one process, and 4% with processes. It was off until [a cheaper form](speed-patches.md#a-second-round) replaced it.

## On a bare machine

A minimal Debian 12 from `debootstrap`, with only `git`, was pinned to two cores of a busy machine, at c46d2e7. `scripts/demo` installed its
packages, built and flew in 4 min 21 s. `scripts/test` then took 28 minutes: 4.4 to build, 1.6 for the unit tests, 16.5 for the system tests
and 2.2 for the planted bugs. No package was missing. The browser's tests need `localhost` in `/etc/hosts`, which such a tree lacks.

Neither that run nor one at 6f01c65 was green, since the branch was not. In the second, no failure was traced to the two cores: they were
stale known failures, tests that were red on 32 cores too, and a plan that took socketcand's free identifiers.

## The whole of CI

`.ci/run` took 1,011 s on 32 cores, against a limit of 1,200. No single test was to blame: the slowest took 98 s.

| finding | change | gain by itself |
| --- | --- | --- |
| The system tests needed 6,135 worker-seconds, or 256 s on 24 workers, and took 568. Pytest deals out runs of neighbouring tests, so one worker had all of the pool's fleets. | They are dealt out one by one. | About 280 s, by calculation. |
| Three workers often waited for one stored run, and each worker built a module's fixtures again. | Tests that share such work go to one worker. | Not measured. |
| `clang-tidy` spent most of its time in headers. | It checks each folder as one unit. A second, light pass compiles each file alone, for the checks that ignore included files. | `sim` takes 24 s and that pass, in place of about 275. |
| `mypy` took 4.8 s for one file, and 6.5 s for its folder of 28. | One call for each folder. | About 1,000 processor-seconds. |
| No test began until the sanitized build had ended, and for its last 90 s that compiled one unit. | It is built and tested beside the rest. | About 90 s, by calculation. |
| The wire's long unit tests started last. | The slowest programs start first. | Up to 65 s of the sanitized tests. |
