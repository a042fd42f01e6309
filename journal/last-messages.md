# Keeping each stream's last message

## The problem

`fetch_latest` promises each stream's last accepted message. Under a retention limit, a setting that was sent once was dropped with its segment, and the checker's `latest-stale` excused that. The interface does not.

## The options

| option | why it was or was not chosen |
| --- | --- |
| Hold the limit at the oldest last message | One quiet stream would keep the whole log. |
| Keep the segments that hold one | A vehicle could keep a segment for each stream. It is what happens until the message is written again. |
| Submit the message again | It would be delivered twice, at a new position. |
| Write it again in a later segment, at its own position | Chosen. The format does not change, since runs may already come in any order. |

A message is superseded only by a later one that is synced, since one that is not may never be accepted.

## How a disk got those that it lacked, in 0.8.0

This design lost data, and [covered ranges](covered-ranges.md) replaced it.

Lists and chunks deal in ranges, and these entries are few and far apart. So they have a query of their own (the Heir).

| design | result |
| --- | --- |
| Ask every other computer for all of them, at the priority of outcomes, and take over a limit only afterwards. | The first form. With a retention of 0.05 to 0.5 s and many rare streams, 7 of 150 runs broke Recovery or Timeliness. Each start and each move of a limit sent them all again from each disk, ahead of the slowest data and of the refill that would have stopped the limit from passing gaps. |
| Ask only for what the limit has passed since the last answer. | Not built. It needs a position for each other disk, and a restart forgets those. |
| A digest in each list. | Not built. Lists wait for up to a second during a refill, so the messages that can least be replaced would come last. |
| **Each page ends in a digest of the rest, and says whether its disk is known to have them all.** | Chosen. Disks that agree exchange one ask and a page without entries. A blank disk has them sent once. They go in spare time, and cost no deadline. |

Pages fall by position. A disk that differs first asks below the oldest that it has, so a computer that keeps restarting still gets on.
What differs higher up costs pages that it has already. That waits for the refill, since the usual cause is a later message in the very gap that is being refilled.

The limit is taken over at once, as before, and whether the last messages have come is a separate fact, which no disk stores. Every start finds it out again.
An inventory tells it, so `fetch_latest` passes over a disk that is still waiting.

## Wrong guesses

| guess | what happened | rule now |
| --- | --- | --- |
| Keeping the limit low until the last messages have come makes the disk look incomplete to a survey. | The survey ranked disks by where they become whole. A low limit looked best, and a new disk answered `fetch_latest` without them. | The inventory says whether it has them. |
| Then the lowest such position is enough to choose by. | After a restart without one computer, a hole that cannot be closed gives all disks the same, and the first won even if it was blank. That happened in 2 of 60 runs, as it does without a limit. | A tie goes to the disk that lacks least of what the others hold. |
| The disk whose last gap ends soonest lacks least. | An outside check had two old disks, and a third that had just rebooted. An old one answered, provisionally, with values that had been replaced twice. | While even the fullest lacks what another holds, `fetch_latest` surveys again, up to 32 times. Merging all disks' answers would need a position for each stream on every sensor. |
| The stream is a good seed for the digest. | `hash(s, s + 1)` is 0. A unit test had both streams at just those positions. | The plan's fingerprint is the seed. |
| `fetch_latest` of a stream with no message should stay provisional, since an earlier version may have dropped one. | Every vehicle with a replica that has never been the author has such a stream, so no answer was ever final. | It is final, unless the record shows [an earlier version's limit](bugs/durability/old-limit-is-answered-as-final.md). |

## Judging it

[The sweep](../experiments/last-messages/README.md) reads the history, `kestrel log`, each disk's bytes and what a program was given. These are its 600 seeds from 720000, with 150 resumes.

| | before | after |
| --- | --- | --- |
| runs in which the log, a disk or a final answer lacks a last message, or no answer is final in the end | 533 | 0 |
| final answers of `fetch_latest` | 12,070 | 37,298 |
| provisional answers that lack an accepted message | 10,924 | 124 |
| runs that break another promise | 26 | 6 |

Those of the 124 that were looked into had been cut short by their node's leaving. The six are needless exclusions and restarts, and late removals, under relentless faults, as before. Most of the 26 were slow refills.

A later build had no finding in 400 seeds from 830000, with 12,098 replays of chosen streams.

With 200 last messages of 256 bytes, a new disk needs 1.5 s for them on the buses. That is longer than a cross-link's promise allows, so they take the link too, and the checker counts them in the time of a refill.
Its ideal refill does not, so it may count a disk as refilled a little sooner than the interface does.
