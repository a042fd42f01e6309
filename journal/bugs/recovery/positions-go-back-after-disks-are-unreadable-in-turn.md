# positions-go-back-after-disks-are-unreadable-in-turn

**Found by** a tester (a model that wrote none of the code).

**How it showed.** One disk of three could not be read through two power cycles. At the third it could, another could not, and the last was new. Positions went back by a whole era.
With four computers, two unreadable disks and then the other two did the same.

**Cause.** An unreadable disk counted as present and blank. With every computer present, a founding needs no written majority, since it has then seen every disk that is not lost. But it had not seen this one.

**Fix.** A computer whose disk may hide an era backs no call, so it counts as missing. Beside another disk that really is blank, the call also skips as far as it does for a missing computer.

The tester's check then showed such a disk opening during the call that waited for it, since a refill had written to it. Its era was never read again. It now is, and its computer leaves that call.

**Cost.** The group waits while the written, readable disks are no majority. Four computers with two unreadable disks used to start.

**Test.** `UnreadableDisks.HideNoEraFromAFounding`, with three, four and five computers. Without the fix each founds one era twice. `UnreadableDisks.ShowTheirEraIfTheyOpenDuringACall`.
