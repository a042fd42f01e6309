# A pooled program's inputs

## The problem

A pool must give one machine's result, but only some of the submitter's files travel. 0.7.0 ran programs under a seccomp filter, noted each path that they missed, and asked the submitter whether it had that.
Each fix to that watch bred another case. It had to guess which files are inputs, it never saw a variable, and a signal could interrupt its wait. Of twelve awkward programs it broke three and missed three.

No design gives "never differs" while each worker has its own variables, libraries and absolute paths. Both sides would have to see the same things, or the submitter would have to fly every run.

## The options

| option | silent differences | disturbs programs | verdict |
| --- | --- | --- | --- |
| Decoys and the watch (0.7.0) | variables, defaults, crowded folders | yes | Deleted: 546 lines. It is in the history, at bdd452c5. |
| Declared inputs alone | any undeclared file | no | Not built. |
| One staged folder, here and there | variables and absolute paths | no | Not built: local runs would lose their unsent files. |
| Trace one run on the submitter | whatever that run did not touch | that run | Not built. |
| Compare the first batch and the first that fails (the prototype) | a distant input that neither shows; other workers; fleets | no | Extended. |
| **Decoys, a rehearsal on each worker, and a sample by situation** | a distant input that no compared run shows | no | In use. |

These are the exit statuses of one small campaign for each program, and bold is wrong. `tests/system/pool/test_pool_inputs.py` has the same programs, in fleets too.

| the program | alone | 0.7.0 | prototype | now |
| --- | --- | --- | --- | --- |
| does nothing awkward, or sends the wall clock | 0 | 0 | 0 | 0 |
| reads a nearby or a distant file | 1 | 2 | 2 | 2 |
| sends other bytes for a distant file | 0 | 2 | 2 | 2 |
| writes defaults for a distant file, lists a crowded folder, or reads a variable | 1 | **0** | 2 | 2 |
| has a signal handler, waits for `SIGCHLD`, or lists its distant outputs | 0 | **2** | 0 | 0 |
| reads a distant file only when excluded | 1 | 2 | **0** | 2 |

The price: a refusal for a distant file no longer names it, unless the program's own error does, and the submitter flies some runs. The sample of 100 seeds had 25 runs for `examples/closed_loop` and 8 for `examples/python`.
It can only grow while new situations turn up.

## Rare seeds

A program takes a rare branch because something rare is told to it. So each run lists its *situations*, from its record, and the sample has the first run of each. That cured the last row, and costs the programs nothing.
A branch that hangs on a program's own arithmetic, or on a varied input of the plant, still escapes. We thought of two more ways, and built neither:

- **Deeper decoys,** under the folders above. They only move the edge, and more of the user's file names would travel.
- **A symbolic link in place of each distant folder,** whose access time shows that a program has looked inside. It changes what `realpath` and `os.walk` see, and fails silently on a volume with `noatime`.

## One machine's summary

The summary must count the compared runs, and equal that of one machine. To have one machine fly its sample twice would double a small campaign's time and its programs' side effects.
So the sample is a function of the results: the least run of each situation, and for a fleet the number of sorts. Any machine can count it, and the pool takes off only what it could not compare.
The further run of each worker depends on chance, so only the printed verdict counts it.

## What we got wrong at first

- **We meant to put the rehearsal's hash in the job's name.** A program that reads the date would then make the same command another job. It is a note beside the job instead.
- **Two equal rehearsals do not show that a program repeats itself.** A slow clock ticks later. So a refusal makes the command rehearse a third time, and a difference makes both sides fly again.
  The pool's second flight goes to the same machine, or one odd worker would look like a program that does not repeat.
- **A rehearsal can use up a crash that happens only once.** An old test showed that: the fleet passed, with a warning. Such a job now cannot pass.
- **The submitter's own flights write files.** A log that travelled then looked edited, which switched every comparison off, and a new file became a decoy. A model tester found both.
  The decoys are now listed before the first flight, and what such a flight writes is no edit.
- **A script was never taken for an output,** so a program that generates a module switched the comparisons off, even one that had failed on the submitter. One that the rehearsal writes is now an output, and no change excuses a failure on the submitter alone.
- **A fleet's sorts left out its files.** A vehicle with its own arguments or scenario, which the user had set apart on purpose, was never compared. Sorts now have every input, the marks, and whether the view changed.
- **A fleet's rehearsal was a campaign's run,** and so ignored `--stall-limit`. It is now flown as the fleet's vehicles are.

A fleet's vehicle is compared after it has landed, and not by a standby on the submitter. The command need not be running during the flight, the journal of injections is then complete, and the sort is known.
That adds up to 300 s of unpaced flight to the verdict. The limit is there since a flight of days would fill the submitter's disk.
