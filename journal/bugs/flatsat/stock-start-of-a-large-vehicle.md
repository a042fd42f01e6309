# stock-start-of-a-large-vehicle

**Found by** `campaign --stock`. Of 9,000 runs, 70 failed, and 16 of those without any fault.

**How it showed.** Dozens of nodes release their slow streams at time 0. A message with a deadline of 30 ms then takes up to 40.

**Cause.** Every node puts a slow frame in its adapter, so the bus is busy for 10 ms at a time. A message waits through one such stretch to be handed over, through a second for the computers' vouches,
which are stuck behind their own slow frames, and through a third for the idle bus that rules out a veto. A vouch that waits for 32 frames is also lost, since it has only five bits of the log's length.

**Fix.** `bus/backoff.hpp` keeps data that has time to spare out of a crowded bus. Nodes begin in turn, and one whose frame has waited long pauses for six times the excess. No pause takes over a fifth of the spare time.
A computer renews a waiting vouch after 16 frames.

| rules | of 25 campaign runs that had missed a deadline on some build, still do | of 40 seeds of this bug's input, take 31 ms or more |
| --- | --- | --- |
| none | 24 | 29 |
| renewed vouches | 21 | 25 |
| those, and pauses after a wait | 17 | 6 |
| turns and pauses | 16 | 12 |
| all three | 15 | 8 |

Pauses of two to four times the wait cured one or two runs fewer. A further pause for computers after any crowd cured no more.

The table is of a form that counted any burst as two messages. A tester (a model) found that this made a burst of 30 late: stock-backoff-makes-a-calm-vehicle-late. Data in or behind a burst now never pauses. That vehicle, which had 2% to spare, now takes 19.9 ms of its 20 in place of 19.5, and one message is still flagged `late`.

**What it gains in campaigns** is within chance. Of 6,000 runs, 47 failed against 48, on a build that also had changes to the core and the refill.
A third of the 70 are nodes that miss a frame at the start of a long babble, and learn so only after it. No frame can tell them sooner, so a cure needs a member that catches up without being excluded.

**Cost.** On a vehicle of over about ten nodes, slow classes take longer even on an idle bus: by up to 20 ms at the last of 60 nodes. `analyze` counts the pauses.

**Partly fixed.** A long message with a short deadline still waits with the slow ones while the adapters empty. Other vehicles release more at once than the bus or one adapter can carry.

**Tests.** `test_a_burst_that_needs_its_whole_deadline_never_pauses`. `test_no_seed_or_instant_brings_the_bug_back` has `stock-slow-data-fills-every-adapter`, which failed 19 of its 40 tries. In `test_no_seed_or_instant_shows_the_bug`, `stock-start-of-a-large-vehicle` and `stock-burst-behind-paused-data` still fail.
