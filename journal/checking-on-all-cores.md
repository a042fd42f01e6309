# Checking on all cores

## The problem

`check` took 7.9 s for 780 s of `six-nodes`, which is a quarter of an hour for a day. The checker is one state machine, and each line depends on all before it.

## The options

| option | verdict |
| --- | --- |
| Take the newest checkpoint's word, as a resume does | It checks nothing again, so a mended checker would never see an old run. |
| A thread for each of the checks, or one that decodes ahead | Not built. The checks share one state, and decoding is the smaller part. |
| **Judge each share of the volumes from its checkpoint, and compare the states where shares meet** | In use. |

A share counts only if the one before it ends in the very bytes that it began with. So the verdict is always that of one pass from the start.
If they differ, as after a change of the checker or a resume with another vehicle, the earlier share reads on alone, and the other cores' work is wasted.

## Measured

For 400 s of `six-nodes`, in seven volumes, `check` took 4.0 s on one core and 2.3 s on all, with the same 3.8 s of processor time and the same output. Those are single runs on a machine with twice as much work as cores.
`log` took 0.75 s for its 2.4 million positions, and 0.19 s for a thousand of them.

## The disks

The log is cut into slices of 262,144 entries. Each thread opens the disks for itself and merges a slice, and the checker takes the slices in order, so it needs no change.
Opening and the segments at a slice's edges are read twice, which nearly doubles the processor time of a log of a few minutes. A run's own verdict reads on one thread. On three, 400 s of `six-nodes` peaked at 66 MB where 0.7.0 had 27, since each thread holds a slice of 8 MB.

## A resume

| option | verdict |
| --- | --- |
| Take the segments' summaries at their word below the last part's end | It would pass a log that had been damaged on every disk between two parts. |
| Skip whole spans of the checker's sums | Spans widen with the log, so a resume would still read a 256th to a 512th of it. |
| **Note the sum of all that was compared up to one position, and the versions of the segments below it** | In use. That sum, less the whole spans before it, is the share of the span that it cuts, however that has widened since. |

The position is where the newest two segments begin, since each start writes those again. Any change below it makes the verdict read everything, which is right after a refill, when all of one disk is new.
A version is a file's inode, size and time of change, so this cannot see damage that the file system has not noticed. `check` reads everything.

Processor seconds for `six-nodes`, in single runs on a busy machine. The longest had `--keep 10`.

| a resume for 0.1 s, after | before | now |
| --- | --- | --- |
| 7.8 s | 0.23 | 0.18 |
| 780 s | 1.57 | 0.47 to 0.67 |
| 2,340 s | 2.86 | 0.65 |

The step from the first row is mostly work of bounded size: the newest volume of the record, and the newest 16 segments of each disk against their labels.

## What is left

- A report's charts are drawn on one core.
- A resume still lists each segment and asks for its version. Under a retention limit it reads all that is retained.
