# A refill in chunks, steered by reports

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
| Chunks and reports | 3,953 | 23 | 1,062 | 10 | 1 | 8 | 1 | 2 |

The chunks were lengthened with stored runs in view: the shorter ones were too slow for `swaps-new-disk-flaps-slowly`, which then refused 939 messages.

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

## What the stored runs asked for

**Without a group, last copies go in chunks of about 11 frames.** Otherwise a holder that is lost took up to 5 ms of copying with it. That costs 4% of the speed, which fresh plans do not show: 22 lose against 25.
With a group too, it lost 48 messages of Kestrel-9 in `test_the_oldest_entries_are_copied_before_the_last_disk_goes`.

**Banners show a waiting computer the plan only while entries are scarce.** Beside a computer that flaps they took 7% of the refill's time on Kestrel-9.

**A restart waits for 140 ms at most.** Its 100 ms for a lost disk and its 120 ms for scarce entries could follow each other, and made a rejoin late in 9 of 4,000 runs of Kestrel-9.

**`swaps-new-disk-flaps-slowly`** is past the limit at 125 kbit/s, and refuses messages once the real scarcity outlasts twice the ideal one. Of its seeds 1 to 60:

| refill | refuse within the bound | miss a deadline | rejoin late |
| --- | --- | --- | --- |
| 0.7.0 | 60 | 19 | 57 |
| The old refill | 31 | 13 | 23 |
| Chunks | 43 | 11 | 37 |
| Longer first chunks | 43 | 17 | 29 |
| A claim is renewed only while the chunks are behind | 51 | 31 | 30 |
| Lists also wait while a busy bus keeps the chunks off | 38 | 31 | 17 |
| A disk doubts what the holder passes over | 42 | 6 | 35 |
| Both of the last two | 27 | 10 | 9 |
| And no claim against the holder's own chunks, as built | 26 | 9 | 35 |

Short first chunks were the first guess, and wrong. The chunks had ended the scarcity sooner than the old refill, which also shortened its excuse. A round of lists after each rejoin took an eighth of their time.
Without those rounds, a computer that had been cut off believed that the others had missed the same chunks, and claimed the bus for a second. So it now doubts that once the holder has passed over its report.
That alone left a false claim in `swaps-nine-computers`, hence the last row. The late rejoins swing with any change: the last swap strikes in the middle of one, which then ends within a few ms of its time.

Five stored runs failed anew, each by chance, and the last two pass again. In the first two the logs part before any chunk has passed.

| run | breach | seeds | old refill | chunks |
| --- | --- | --- | --- | --- |
| `disowner-has-missed-frames` | a misread frame excludes a computer | 30 | 3 | 4 |
| `flickers-starve-the-refill` | a needless restart | 200 | 2 | 0 |
| `slow-eras` | a late rejoin | 150 | 2 | 1 |
| `swaps-flickering-buses` | a needless restart | 30 | 6 | 3 |
| `lists-starve-the-refill` | a late rejoin | 30 | 12 | 10 |

## A wrong guess

Replays on the Cortex-M4 trapped, and that was taken for a difference between 32 and 64 bits. The recorder had not been rebuilt since the chunks were lengthened. Build every target before those tests.

What was still lost is in [the next entry](short-refills.md).
