# A refill in chunks, steered by reports

This refill is not in use, since its tests were not finished. It is the first patch of [`experiments/chunks`](../experiments/chunks/README.md), which says what is left.

## The problem

Swaps at the promised pace, beside a repeating fault, lost accepted messages in 92 of 3,952 plans of `experiments/refill/fresh.py`. [Four traces](maps-and-chunks.md) showed why:
a disk that had missed a page's head could use none of it, a report named only one gap, and rejoins and lists came before the first lasting copy.

## The design

- **Chunks have no head.** Each checks itself and says what it holds, so a computer that has just started, or has missed a frame, loses one chunk. They are shorter where faults have come closer together.
- **A report is one frame with several runs.** A holder that has restarted learns a whole disk from a few of them, and sends last copies first. A disk that is unsure says that it lacks an entry.
- **A report also shows its sender's plan,** so copying waits for no hello and no rejoin.
- **Lists wait** while a lost disk is refilled, and a blank disk's first chunks go ahead of rinses.

That replaces sequels, sections, the refill's server, complaints, greetings for a holder, and lists that nobody had asked for. It needs no new identifier.

## Results

These are `fresh.py`'s 4,004 seeds from 7000000, on which no choice was made.

| | plans | lose | messages lost | refuse | miss a deadline | rejoin late | remove late | restart needlessly |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The old refill, before assents | 3,960 | 67 | 5,071 | 14 | 0 | 16 | 1 | 1 |
| Chunks that are 0.7 times as long | 3,951 | 29 | 1,125 | 10 | 0 | 7 | 3 | 1 |
| The patch | 3,953 | 23 | 1,062 | 10 | 1 | 8 | 1 | 2 |

The chunks were lengthened with stored runs in view: the shorter ones were too slow for `swaps-new-disk-flaps-slowly`, which then refused 939 messages.
Other seeds of that run still refuse messages, and did not with the old refill. A new disk's first chunks are short, which is costly on a slow bus with many streams.

A restart of the group may wait 150 ms for scarce entries. So after a power cycle with one blank disk and one old one, the group is later in coming back. If the holder goes in that time, the group waits for it.

The choices were made on 1,000 hard plans from seed 100000 (`--sides reboot-any,power,split,cut-any`), of which the old refill loses 54. The first draft, with chunks and reports, lost 55.
The steering then took that to 30, 25 and at last 16 to 18. So chunks gain nothing while lists and hellos still come first.

| what else was tried | result |
| --- | --- |
| No hellos from a computer that holds back | The same losses. Late rejoins rose from 11 to 24, with 10 late removals. |
| No hellos from a computer that has just started | No gain, and tests of restarts failed. |
| A disk reports a missed chunk only later | 44 lose against 40, at `--pace 0.85`. |
| An offer before every start | 38 against 40, which is within chance. |
| A longer least chunk | 38 against 40. |
| Snapshots also wait for a blank disk's first chunks (`snapshots-wait.patch`) | 27 plans lose 1,414 messages, against 29 and 2,054. But Kestrel-9 lost up to 618 messages in three stored runs with a flapping node, which keep them without that. |

## A wrong guess

Replays on the Cortex-M4 trapped, and that was taken for a difference between 32 and 64 bits. The recorder had not been rebuilt since the chunks were lengthened. Build every target before those tests.

## What is left

The goal was at most 20 plans, and none whose fault repeats 20,000 bit times apart or more. Both are missed.

| fault | cause |
| --- | --- |
| A computer keeps rebooting | 15 to 25% of the time goes to copies that a crash takes before their sync, and 12 to 15% to chunks that no new disk read. |
| Power cycles | The refills are so short that one sync of 5 ms, or the start, uses up their slack. |
| Flickering buses with slow software | Data fills what is left of the bus. |

The buses still keep their own account (`log/holdings.hpp`) beside the cross-link's atlas, and both extra [claim rules](claims.md) remain. Two holders in turn and predicted streams were not built.
