# stand-past-its-own-admission

**Found by** a tester (a model that wrote none of the code), in 1 of 1,365 runs with many brief faults. Dense forks while computers rejoin then gave it in 8 of 1,332 runs. Version 0.5.0 has none in 588.

**How it showed.** Two nodes delivered different messages at one position, inside the stated limits.

**Cause.** The veto put a wait between confirming an entry and delivering it, and a computer takes its vote at the delivery of its admission. In that wait it still stood from an earlier fork.
It moved that stand up to what was confirmed, past its own admission, and so told a carrier that it would vouch for nothing more. It then took its vote and confirmed the other fork.
The models missed it because they confirm and deliver in one step. No campaign met it.

**Fix.** An admission gives no vote to a computer whose stand is later in the log. So that this seldom costs a rejoin, a stand does not move up while entries wait.

**Test.** `stand-past-its-own-admission` in the corpus.
