# What the fixes of 0.7.0 cost

Each entry in [bugs/](bugs/README.md) has its own cost. These are the sums, against 0.6.0 (eebc6c1a).

## The simulator's speed

Kestrel-9 flew `mission.toml` on an idle AMD EPYC virtual machine, three times with each version in turn. The fixed version was 33d7a677.
The figures are multiples of real time, start-up included: the median, and the range.

| | 0.6.0 | with the fixes |
| --- | --- | --- |
| A process per node, on one core | 3.74 (3.67 to 4.17) | 3.14 (3.08 to 3.15) |
| `--in-process`, on one core | 7.24 (6.64 to 7.66) | 7.50 (7.08 to 7.64) |
| 20 vehicles, on 4 cores | 0.73 (0.69 to 0.74) | 0.60 (0.59 to 0.65) |

So runs with separate processes are about a sixth slower, and the others show no change. We have not traced that to a fix.

## Kestrel-9

Its load is 78.9% of each bus in both versions, in 5 s without faults. The times of `analyze --proof` are the same in both, to the nanosecond.
The bound for attitude in the model `all` has risen, and is among the [known issues](../docs/known-issues.md#proofs).
With `reaction_us = 50`, which a Cortex-M4 needs, attitude was proved at 1.91 ms, and is no longer proved, at 2.22.
The adversary's 64 climbs with one bus out find 4.63 ms, for 3.80.
A sensor needed 64 kB of flash in 0.6.0. [Figures](../docs/figures.md#cost-on-a-cortex-m4) has today's size.
