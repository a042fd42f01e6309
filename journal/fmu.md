# A plant that is an FMU

## The problem

A new user could attach an FMI model only through glue of their own. `step_ms = 1` also gave it 97 different step lengths in a second, which a fixed-step model cannot take.

## The library

| option | for | against |
| --- | --- | --- |
| **FMI Library 3.0** (Modelon, BSD) | It has FMI 2 and 3, unpacks and parses, and is C. With what it depends on, it takes 53 MB from conda-forge. | Debian 12 lacks it. |
| FMPy | It is the best known. | It would put Python into every step. It was not tried. |
| Our own loader | It needs no package. | It would be another reader of a large standard to keep up. |

The library is loaded with `dlopen` in the plant's process, as the NATS client is for a pool. So no other process pays for it, and no package of Kestrel depends on it. A build without it refuses only a vehicle that has an FMU.
It lives in the user's home and not in the build folder, so an installed Kestrel still finds it when the clone is gone.

## Decisions

- The FMU's file is the one word of the plant's `program`. Relative paths, hashes, saved failures, replays and the pool then needed no change.
- The FMU is loaded and instantiated once in a throwaway process before the run's folder is touched. That is the only way to give status 2 for a binary that crashes, or whose token is wrong.
- With `fixed_step`, a write waits for the next step. Applying it from the start of its own step would let an effect come before its cause.
- A tunable parameter that is mapped to an input keeps its own value until the input changes. Inputs start at 0, and an inertia of 0 would have broken every run that did not vary it.
- An injected force is a fault, so that the journal of injections and `replay` carry it. Like a scenario's force, it is in no history.

## Traps

- PythonFMU's binary does not link Python, and expects its host to have it.
- conda-forge's exporter for FMI 3, `pythonfmu3`, was not to be had. So FMI 2 is tested on PythonFMU's output, and FMI 3 on a small FMU of our own that is compiled against the standard's headers.
