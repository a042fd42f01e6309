# Triggers

## The problem

Sixty long runs with random faults found none of three bugs that need a fault just after a change of mode. In a study of six stored failures under 20 changes of `reaction_us`,
100 of 120 still failed with triggers, and 87 with fixed times.

The difficulty is that nodes' turns are put off. The bus hears of a mark up to 40 ms late, and sooner if somebody asks for `status`. A fault that struck "when the bus hears" would give several histories.

## Options

| option | verdict |
| --- | --- |
| Rehearse, and then strike at a fixed time | It doubles each run, and a trigger that follows another's effects needs a rehearsal for each. Not built. |
| Let the node end its sleep at a mark | Too late: the mark itself is only made when the node gets its turn. |
| Run eagerly whenever a scenario has a trigger | It is right, but slow after the trigger has fired. |
| **Wake eagerly only the nodes that could fire it, and only while it waits** | Taken. Eager turns were already known to give the same history. |

The least delay is 1 µs, and not `reaction_us`, so that a crash can come between a submit and its frame.

## Smaller choices

- Marks are not lines of the history, whose readers and digests then need no change. They have a log of their own, and the record has their counts. A search that aims at marks will want their times in the record.
- A trigger that never fired is stored as a failure of the program `scenario`. So it lasts through resumes, and fails `check`, fleets and JUnit, with no second path beside that of programs' failures.
- A kind of frame is not checked as the scenario is read, since a kind can depend on a frame's contents. The failure lists the kinds that went by.

Campaigns do not yet aim their own faults at marks.
