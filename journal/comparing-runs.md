# Comparing two runs

## The problem

A trial as a new user compared two histories, one burst apart, with the text tool `diff`, and got 11,588 lines. Nearly every later line
differs a little in its time or position. The text also depends on how the nodes' lines are interleaved, which is no part of a history.

## The design

`kestrel diff` reads both records an instant at a time, where an instant is one microsecond, a history's resolution. If the two lists of
lines are alike, with a delivery to many nodes kept as one line, it goes on. Only otherwise does it compare them node by node.
It reports three first differences: in the faults, at a node, and in the agreed order. The first is usually the cause, the second is often
only a time, and the third is the first that can change what a program computes.

| option | why not |
| --- | --- |
| Compare the JSON lines. | A delivery on 48 nodes becomes 48 lines, and the text would need sorting by node. Not built. |
| One hash for each node. | It says whether the runs differ, but not where. Not built. |
| A thread for each record, since the reader calls its observer. | It needs queues and a way to stop. Splitting the reader's loop into steps was less code. Not built. |
| Find the order's first difference in the same pass. | One run can be any time behind the other, as without a quorum, so the entries in between have no bound. A second pass that goes by position stops at the first difference, and at worst reads both records again. Not built. |
| Number both vehicles' nodes in one list. | Two vehicles can have over 64 names between them. Each line keeps its own numbers, and a table pairs the names. Not built. |

## Measured

Kestrel-9 flies `scenarios/mission.toml`. These are medians of three on one core of a busy machine.

| input | time | memory |
| --- | --- | --- |
| 10 s, against itself | 0.05 s | 13 MB |
| 10 s, against a run without faults | 0.07 s | 13 MB |
| 300 s, against itself | 0.84 s | 13 MB |
| 300 s, against another seed | 1.11 s | 13 MB |
| reading one 300 s history alone (`history --event excluded`), doubled | 0.76 s | 12 MB |

## A wrong guess

The first version said when the histories "are the same again". After a burst at 500 ms of a one-second run, that was at 1,000.8 ms: only
the last accepts agreed. It read as a recovery that had not happened, so the output now gives the last difference beside the histories' end.
