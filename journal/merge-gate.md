# A gate for merges

Of the last testers' finds, about half came from that day's fixes. One cure for the veto was merged without the sweeps, delivered wrong bytes, and was undone.
The only check of everything took 14 minutes on 32 cores, so changes were merged without it. A review also found that campaigns hardly test the two
mechanisms on which safety most depends: with carries taken out altogether, 500 seeds had 6 failures for 5.

## What the gate runs

| option | cost | verdict |
| --- | --- | --- |
| Everything | 14 minutes on 32 cores | It stays the check of a release. |
| Only the unit tests | 12 core-minutes | They hold the veto's sweeps, but miss a change that makes more runs late. |
| Those, the models, and campaigns on two builds | 101 s on 16 cores with 1,050 seeds | Chosen. The campaigns took only 27 s of that, so they now have over four times the seeds. |

`compare_failures.py` failed on any new failure, and any change of timing flips marginal runs both ways. So nobody could gate on it.
A wrong answer or lost data in one new run still fails it. Lost time fails it by a sign test, at two standard deviations.
That is weak: beside 10 flips each way it lets about 10 more pass. It catches a blunder, and a change still needs its own thousands of seeds.

Seeds from the clock would let a change pass by being run again, and fixed ones would be tuned to. They follow from the hash of the old program.

## Reaching carries and vetoes

| 1,000 drawn vehicles, from seed 5000 | carries | misled nodes | failed runs |
| --- | --- | --- | --- |
| The usual faults | 21 | 23 | 9 |
| `--provoke forks` | 2,797 | 391 | 16 |
| `--provoke misreadings` | 23 | 6,686 | 24 |

`--relentless` has 74 carries in 400 runs. A fork needs at least half of the computers to miss different frames within a beat, which random episodes seldom arrange.

On 0.7.0's core, 2,000 seeds from 100000 of each kind gave no wrong answer and lost no data. They did show faults that other campaigns hide:

| vehicles | forks: failed | misreadings: failed | chiefly |
| --- | --- | --- | --- |
| Classic | 24 | 34 | After a misreading, correct nodes are removed or excluded in 14. |
| Stock adapters | 20 | 23 | Ten needless restarts after a misreading. |
| CAN FD | 41 | 74 | Not sorted. |
| Kestrel-9 | 28 | 0 | 27 needless restarts after brief cuts. |

None of those was traced. Misreadings get no second fault here, since the cases that only a sender's assent closes would then fail by design. The veto's probes aim those.

## Asserting the rules

The simulator asserted five invariants, which covered one row of "Why it is safe". Six rows more are now asserted at the step that would break them.
The checks keep their own memory of each computer's votes through its crashes, and their own hashes of frames, so they do not repeat the core's reasoning.

We took rules out of the core, and ran 300 campaign seeds on each mutant. The checks caught a join without a rinse in 32, and data before a release in 3.
They caught none of five mutants of votes and carries: in those seeds the missing rule never came to matter. So each check also has a unit test with a step that breaks it.

The rows on vetoes, claims and eras are left to the checker of promises. Their first wrong step is itself a delivery, a missing flag or a repeated position.
An assertion on era numbers would also stop the runs that pass the limits of "always" on purpose, which must end with a verdict.
