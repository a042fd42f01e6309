# replay-hangs-behind-anothers-replay

**Found by** a tester (a model), at cb807c0b.

**How it showed.** A computer rejoined while a replay was surveying the disks. The replay then stood still until another node's had ended, 12 s in one run.

**Cause.** The computer had not heard the question, and the survey asks again only after a silence. Any part of anybody's page ended that silence. A lost question or page
had the same effect on a walk, an inquiry and the mending of a disk.

**Fix.** A survey asks again when the computers change. A part counts as a sign of an answer only if that answer would not have outranked it, and for a replay only if its computer
owes one. A replay also asks again once that computer has sent more pages than can have been waiting before its own.

**Cost.** One more round of inventories for each change of the computers during a survey. Of 4,000 campaign runs 81 failed before and 80 after.

The refill's census had the same mistake, and has the same fix.

**Tests.** `Replay.AsksAComputerThatHasComeSinceItsSurveyBegan`, `Replay.AsksAgainForAPageThatItHasMissedWhileAnothersGoOn`, `Refill.AsksAgainForAListThatWasLostWhileAReplayGoesOn`.
