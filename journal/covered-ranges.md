# Covered ranges: one way to copy last messages

## The problem

Testers lost accepted last messages in eight ways at 0.8.0. All had one of two causes.

- A disk took a retention limit over at once, and a second mechanism, the Heir, then fetched what that stood for. It had none of the refill's order, budget, broadcast or choice of medium.
- A stream's last message was whatever had its highest position on a disk, even if that was never accepted.

**The invariant:** a limit is below the frontier, and a disk stands for a range below its limit only if it has synced every last message there. It then *covers* that range.

## The options

These were weighed by reading, and by following fault stories through each. Only the last was built.

| option | why it was or was not chosen |
| --- | --- |
| Give the Heir chunks, a budget and a comparison of media. | It would be a second refill. |
| The limit itself is the progress, as with Raft's snapshot: each chunk raises it. | Chunks are broadcast, and come scarcest first. A second new disk could keep none that it overhears, and one missed chunk would cost all that follow. A limit must also pass a hole that cannot be closed while a computer is dead. And a disk that is cut or damaged would still claim all below its limit. Stores without a manifest get this rule. |
| A digest of the last messages in each list. | A difference does not say who lacks what, and a union brings an old disk's unaccepted entry back. |
| Keep closed holes for ever, and send them with the last messages. | It voids the old disk's entry, but each restart would add about 15 bytes to every later refill. |
| **Ranges that are covered, in a manifest on the disk.** | Chosen. Lists and reports show them as held, so the table, the copier, the link and the gauge need no notion of last messages. |

A limit is still taken over from a list. It is then only a number, which says what may be dropped.

## The rules that it needed

| story | rule |
| --- | --- |
| An old disk returns with an entry whose closing all others have dropped. It holds that position, so nobody would send it. | A limit covers only entries that the disk knows to be safe. The rest it asks for again, and the answer replaces them. |
| After a power cycle no disk knows what is safe, so none could trim for a blank one. | The manifest has the safe ranges too, and is written again each second. A round of lists tells the rest, and the disks then trim again. |
| A list calls a closed hole synced, so a round would call the old disk's entry safe. | Only disks that agree on their closings count. If a safe entry is closed all the same, the disk gives up all that it covers. |
| A busy stream's highest message is never safe yet, so its last one below the limit would be kept and sent. | The disk remembers each stream's highest as of two earlier moments. |
| Nobody covers a range: all disks are of 0.8.0, or only one has an era's end. | Each claims the entries that it has there, which are copied as usual. When no list tells of unclaimed ones, all cover the rest. |
| A manifest of 1,500 positions is 15 kB, and changes with each chunk. | It waits until as many other bytes are written, unless the disk is whole. It may name entries that are not synced yet, since opening checks each. |

At first a claim went straight into the manifest, and [could replace an accepted message](bugs/durability/claimed-entry-replaces-a-last-message.md). These cures were weighed, and the last was built.

| option | why it was or was not chosen |
| --- | --- |
| Only the first holder keeps its claim out of the manifest. | With f = 2 a second disk can be shelved with it. So chunks must mark a claim. |
| Claims are copied as ordinary entries. | Disks of 0.8.0 have up to a log file of entries below their limit, and all would be sent. |
| A claim holds only each stream's highest message. | A part of it may become safe while the rest is overruled, and that part needs its own last message. |
| A claim ends on f+1 disks, even while a computer is away. | It was built first. But that computer may be the only one to have synced a cover there, and a tester got final answers that differed for good. |
| **A claim holds all that no safe message supersedes, and ends on f+1 disks in a round of all computers.** | It changes no stored format. Beside a dead computer it never ends, and each start makes it again. So disks of 0.8.0, which cover nothing, cover their entries at once if f+1 have the same last messages. |

In a sparse chunk each entry tells how many positions it skips, in 1 bit or about 6 + log2. With an absolute position, as in other pages, a setting of 8 bytes would take about 130 bits in place of 88.

## Results

| last messages lost, by the testers' inputs | 0.8.0 | now |
| --- | --- | --- |
| 600 tables, swaps at 1.25 times the ideal refill | 38 | 0 |
| 200 tables beside 12 readers | 139 | 0 |
| 1,500 tables beside a link of 0.6 Mbit/s | 860 | 0 |
| 200 settings beside a link of 0.2 Mbit/s | 72 | 0 |

## A wrong guess

I took the holes beside a dead computer for harmless, as they are no worse than without a limit. But the limit used to hide them, and now each era left a covered range between two gaps.
With five computers, one of them dead, and 0.2 s of retention, a refill took:

| restarts | 0.8.0 | each range listed | only those with a last message | and the holder's table follows its limit |
| --- | --- | --- | --- | --- |
| 20 | 0.13 s | 0.39 s | 0.12 s | 0.12 s |
| 150 | 0.15 s | 2.07 s, which broke Recovery | 1.02 s | 0.34 s |

A disk cannot cover those holes, since the dead computer may have the only copy of an accepted entry there. So it tells of no range between two gaps that has nothing to give.
What is left at 150 restarts I did not trace. The other holders' rows are out of date after their trims, which may be it.
If each era does leave a last message, the refill is still slow: see [the open bug](bugs/durability/eras-with-last-messages-slow-the-refill.md).

## What it costs

- A new kind of block, of about 70 bytes and 10 for each last message, once a second. A long one comes more seldom. Earlier releases step over it. Runs without a limit write none.
- A seal reads the entries that the limit passes, unless a whole file's summary will do.
- Beside a dead computer, the hole after each era stays uncovered. See below.
- The first start on disks of 0.8.0 takes a round or two of lists, and `fetch_latest` waits for them. If the disks differ in their last messages, or a computer is away, it takes about one for every 25 last messages: see [the bug](bugs/durability/swaps-after-an-upgrade-lose-last-messages.md).
- If every copy of a last message is destroyed, the disks end by covering its place without it, as before.
