# stored-misreadings-lost-their-aim

**Found by** a model that read how the tests had changed.

**How it showed.** Thirteen stored runs with wrong bytes were each tried 40 times, with other seeds and later faults. Their flips were fixed bits at a fixed instant, so only the first try hit, and nothing required even that.
Any change that moved a frame would have passed for a cure.

**Fix.** An input now names frames: which is misread, as which stream's, by whom, and after which frame the second fault begins. Each of 24 tries rehearses on the build under test,
forges a frame that passes every check, and must find the hit in its record. An input that finds too few frames fails.

| input | tries with wrong bytes before its cure | now |
| --- | --- | --- |
| `babbler-ignores-an-objection` | 10 of 24 | 0 |
| `misread-as-a-computers-own` | 23 of 40 | 0 |
| `misreading-carried-after-an-outage` | 15 of 40 | 0 |
| `named-sender-has-nothing-to-list` | 31 of 40 | 0 |
| `roll-call-outlasts-the-wait` | 21 of 40 | 0 |
| `sender-gives-up-after-an-outage` | 26 of 40 | 0 |
| `veto-comes-after-a-first-part` | 34 of 40 | **14 of 40** |
| `veto-missed-after-a-split` | 31 of 40 | **7 of 40** |

**What that found.** The last two were called cured, and are so only on the seeds with which they were found. On others the split still gets wrong bytes delivered, some of them after the sender's veto has passed. They are expected failures again.
The five open inputs deliver wrong bytes in 6 to 39 of 40 tries.

**Wrong guess.** That a wrong delivery in those two always meant a sender cut off during its veto. A test that excused only that failed on both.

**Tests.** `tests/system/hard_runs/test_stored_misreadings.py`.
