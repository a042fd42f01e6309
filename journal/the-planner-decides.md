# The planner decides, and the core reads a field

## The problem

About 30 lines of the core asked whether the adapters were stock, 16 whether the bus was slow or nearly full, and about 50 held a time in milliseconds or a share of the time to rejoin.
Each such line tied two things together without saying so: the reason for a rule, and the hardware on which it happened to apply. Tuning one meant reading the core for the rest.

## Options

| option | verdict |
| --- | --- |
| Put each new value in `Timing`, and so in the fingerprint. | The fingerprint seeds every digest, so every history and every stored run would change. |
| A `Policy` that follows from the rest of the plan, and is left out of the fingerprint. | Chosen. `src/deploy/core_policy.cpp` has each rule beside its reason. |
| A field for every share of the time to rejoin. | Only the shares that depend on the bus have one. The others read `policy.rejoin`, which is 200 ms in every plan, as before. |
| One flag for each use of a stock adapter. | Most uses have one of four causes, so those are the abilities. Three that are a matter of time are in the policy. |

An adapter has every ability or none, and the fingerprint tells only that. No mixture has been run.

## What it cost

Histories and fingerprints are the same. The policy adds about 170 bytes to a sensor's flash, since the plan is stored whole, and the simulator's instructions changed by under 0.1%.
`test_repository.py` fails if a part asks again.
