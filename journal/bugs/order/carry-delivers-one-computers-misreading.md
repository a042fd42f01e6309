# carry-delivers-one-computers-misreading

**Found by** a review of the core's design (a model that did not write the code).

**How it showed.** K12. Three flips passed the CRC at one computer while the other two were paused for 6 ms. Its bytes were delivered everywhere: 153
of 600 aimed runs.

**Cause.** The carrier asked a sender only if another computer had vouched for the same stream's frame at the fork.

**Fix.** Each carried data frame must be upheld by its sender, or have been read alike by a majority (`group/testimony.hpp`). An heir vouches for a
snapshot unread, so data is void from the carry until a release.

| step, each added to those above | wrong, of 600 | needless restarts, of 500 `brief_cuts` |
| --- | --- | --- |
| 0.4.0 | 153 | 4 |
| senders list their frames from their logs | 0 | 64 |
| they keep prints apart from the log | 0 | 108 |
| and answer after losing it | 0 | 4 |
| data is void until the release (it closed a gap of 22 in 60) | 0 | 4 |
| computers answer for a dead sender (71 restarts in 200 became 1) | 0 | 2 |
| one frame answers for a shared log; the heirs' snapshot is repeated once | 0 | 4 |

One hash for all of a sender's frames failed: the carrier has often missed one, and it gave 262 needless restarts.

**New bugs, and their causes.** `stalled-leaders` restarted needlessly in 6 of 42 seeds, from 1. Traces showed three faults, all mended:

- A node without a log never saw the carry end, and went on listing each new frame of its subject at a life-sign's rank. It now stops at the carry, or after a stall's time.
- A carrier that had missed the last frames was followed at the end of the others' longer logs, or not at all, so one carry began two terms. A log that held more at the carrier's own question now counts as another.
- A sender with more unconfirmed frames than notes could not answer in one frame, and its guardian spread the list over 20 ms. It now needs only to know that it sent all of its frames in that log.

It is now 2 of 42 seeds, among 12,100 restarts where 0.4.0 had 13,250. That is too few to tell from 1. In 2,500 `brief_cuts` seeds needless restarts
are about 22, from 36. Those that were traced are K36: another cut falls just after the carry.

**Cost.** The frames of a carry have changed, six-nodes' median standstill is 8.0 ms and not 7.8, and a sensor needs 320 bytes more.

If a dead sender's frame was read by fewer than a majority, the era now ends, where the carrier's word was taken before.

**Tests.** `Misread.OneComputersBytesAreNotCarriedOn`, `Machine.DataIsVoidFromACarryUntilItsRelease`, and the model `upholding.py`.
