# Replaying a run

## The problem

In 0.5.0 a run's only memory of its injections was its replay command. Each injection rebuilt that text and appended it to the record, so the cost grew
with the square of their number. After 1,500 the record had 13.6 MB against 3.5 MB for the same faults from a scenario, `check` took 7.5 s
against 0.2 s, and the command was too long for the kernel to start. It also needed the input files at their old paths, and could not be stopped.

## The choice

Injections go to a journal beside the record, one synced line each, before they strike. `kestrel replay` builds each part's job from the record and the journal.
The same 1,500 injections now give 3.0 MB, as the scenario does, and `check` takes 0.2 s.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Where do injections go? | A text file beside the record. | A new kind of chunk: one file would do for a replay, but whatever trims a record would have to keep them, and nobody could read or edit them. The record's own `fault` lines: those have `any` resolved and repeats unrolled, so they draw other random numbers. |
| What does a failed run print? | `kestrel run` for up to eight injections and 2,000 bytes, and then `kestrel replay DIR`. | Always the second: a build server often keeps its log and not the folder. |
| How is a run stopped? | One extra visit of the attendant, at the very instant. | The next regular visit: that is up to 10 ms late, or five attitude deadlines. |
| How does it go back? | By replaying from the start. | Snapshots: users' programs are processes with state of their own. |
| How is it stepped? | By commands through the bus's socket. | Keys on the terminal: a debugged program has that, and scripts and fleets have none. |

`status` normally gives every node a turn to ask how it stands. A held run does that once, as it stops, because a debugger may have a node by the time anybody asks.
