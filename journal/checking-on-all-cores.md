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

## What is left

- The disks are still read on one core, and so are a report's charts.
- A resume still reads the whole log as it ends. To skip what an earlier part has read, its verdict would have to say that it has not looked for later damage there. Nothing is built.
