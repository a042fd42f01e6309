# Starting at an age

**Problem.** A program that keeps milliseconds in 32 bits fails after 49.7 days, and nobody simulates that long. Kestrel's own clock had only unit tests past its first lap of nine years.

| option | |
| --- | --- |
| Add the age to what programs see. | It tests nothing of Kestrel's. And a program's releases would leave the grid that the `late` flag counts on, unless the age were a multiple of every period. |
| Set the battery clocks, as a resume does. | No change to the core. But the first view would come at the age plus the length of the boot, which depends on the seed. |
| Let the record's time begin at the age too. | Every reader of a record would change, and a double holds 30 years only to 0.1 µs. |
| **The first view sets the clock to the age, and all else counts from 0.** | Two lines in `Clock`, which firmware compiles away. |

The stock adapter's wrapper copied `Ports` field by field, and lost the age. No node then reached the time of its first release, and the run submitted nothing. `Ports::with` now makes that copy.

No counter of Kestrel's failed. A campaign of 250 seeds on `six-nodes` has no failing run at the ages 0, 49.7 days, one lap and 30 years. The middle two pass their wrap within the run.
Positions and the numbers of messages do not follow the age. `tests/campaign/wraps_test.cpp` starts those near their wraps.
