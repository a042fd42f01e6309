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

Lists and chunks deal in ranges, and these entries are few and far apart. So they have a query of their own (`log/heir.hpp`), on the buses whatever the medium of the refill.
A computer asks all the others, since any one of them may have been away. It takes over another's limit only afterwards, so a disk never looks whole without them.

## Why it is not in use

It is the second patch of [`experiments/chunks`](../experiments/chunks/README.md). Its own tests pass, but an outside check found two defects.

- With a retention of 0.05 to 0.5 s and many rare streams, 7 of 150 runs break Recovery or Timeliness. The blank disk seems to ask again each time the limit moves, and the answers fill the bus.
  It should ask only for what the limit has passed since its last answer.
- `fetch_latest` on the first computer, just after its swap, can be provisional and lack streams. The survey does not count missing last messages, so that computer's own disk wins.

The Cortex-M4's tape also has yet to record the two new calls of `Store`.

## Its limits

- Under a limit, `fetch_latest` of a stream with no message is still provisional. A disk does not say whether its limit was raised by a version that kept last messages.
- The checker's new end check is skipped for a run that was begun before 0.8.0, for the same reason.
