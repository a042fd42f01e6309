# Judging a capture

## The problem

A bench's log could be decoded, but got no verdict. A listener has no submits, outcomes, disks or list of faults.

## Options

| option | result |
| --- | --- |
| Invent submits and faults from the frames, and run the usual checker | Not built. Agreement and Durability would be green on evidence that was made up to fit. |
| Call every late flag a breach | Not built. A bench exists to inject faults, and most late messages are excused. |
| **Three checks of the listener's own, and a late message is a breach only with no sign of a fault near it** | Chosen. |

Each of 185 stored hard runs was exported and judged as a capture, beside its own verdict on Timeliness.

| the run's Timeliness | capture's deadlines held | not judged | broken |
| --- | --- | --- | --- |
| held | 97 | 76 | 2 |
| broken | 2 | 2 | 0 |
| not judged | 0 | 6 | 0 |

Both false alarms had a babbler, whose guardian hides it, so the empty frames that follow a babble became a sign too. That cured one of them, and the other is not traced. The two that broke Timeliness with every deadline met did so by a refusal and by a late accept.
A listener sees neither, which is why it never calls Timeliness itself held.

Ten seconds of Kestrel-9, 156,000 lines, take 0.35 s to judge, of which 0.19 s is decoding.

## Damaged lines

The reader forgave only a cut last line. It now passes over any line, and picks up a whole one that was appended to a torn one. A file is refused only if its first MiB has no frame at all.
