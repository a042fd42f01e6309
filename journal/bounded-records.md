# Bounding the record

Thirty days of twenty vehicles would have taken 25 TB, and each resume ten hours, since it read and judged the whole record again. `--keep` had to drop
old parts of the record without changing any verdict, and a resume had to stop depending on the run's length.

## Where the dropped part's verdict lives

| option | why it won or lost |
| --- | --- |
| Keep only the findings so far, and start a fresh checker at each resume. | It cannot judge the tail of a killed run, and forgets what was accepted, so the disks could lose it unnoticed. |
| Keep a minute more than was asked, and warm a fresh checker up on it. | Some state is as old as the run: who holds which positions, faults without an end, message numbers. |
| Save the whole checker. | Chosen. A test can then demand that `summary.json` is the same field for field with and without `--keep`, and from `check`. |

The risk is a member that somebody adds and does not save. `KESTREL_SAVED` therefore makes a structured binding of all that it lists, and a missing member does not compile.
That caught seven members in its first hour. Values are stored with their names, since the dropped part cannot be judged again and later releases must be able to read its state.
A library such as cereal stores by position and has no such check.

## The files

| option | why it won or lost |
| --- | --- |
| One file, with holes punched in it. | Its size still grows, and most ways of copying fill the holes. |
| Numbered files, and an index beside them. | The index needs a sync of its own, and goes stale under a backup. |
| `record.kr` is always the newest volume, and begins with an outline of the others. | Chosen. One rename commits a new volume and a drop together. Opening needs no listing, and a short run is the same one file as before. |

Only the last was built. A checkpoint of `six-nodes` is 120 to 250 kB, which is 2% of a volume of 64 s. With `--keep 1` it is over half of each volume.

We had assumed that `record.kr` could never end inside its checkpoint, since it is synced before the rename. A test that cuts a backup short showed otherwise. The volume before then stands in.

`diff` must not call two runs the same if they differ only in what was dropped. A hash of the stored chunks would depend on where chunks end, which a held run changes. So the checkpoint has a sum over the lines.

## What the checker remembers of the log

It kept a hash for each retained message, since a retention limit could cut the log anywhere. That is 57 GB for a week, and cannot go into a checkpoint.

| option | why it won or lost |
| --- | --- |
| Keep those hashes in files beside the record. | They are larger than the log, and need their own care after a kill. |
| Keep sums over spans, and skip the span in which the log begins. | That was an earlier bug. |
| Keep sums, and let the disks cut only where a span begins. | Chosen. A disk keeps under a thousandth more. A log that 0.5.0 cut elsewhere gets one more boundary there. |

Without a limit the spans double whenever there are over 512. A second sum, weighted by position, still locates one changed entry among nine million.

## What else grew

Each of these was found by trying, and none by reading.

| how we knew | cause | after |
| --- | --- | --- |
| A resume at an age of a year took 28 s. | A node that starts drew every earlier gap of each sporadic stream. | 0.1 s. The draws start afresh every 65,536 periods. |
| The final check of a log of 100,000 small segments had not ended after 5 minutes. | Each segment was searched for from the newest. | 17 s, with a map from positions to segments. |
| A resume on that log took 87 s to get under way, on a busy machine. | It read every segment's label about ten times, and every summary six times. | 10 s. It reads a sample of the labels, and the catalogues. |

What is left of the last is mostly the listing of the folder, which is how a deleted segment is kept from counting as a copy. Constant time would need a tree of folders and catalogues, and so a new disk format. That was not built.

A computer that sent nothing never learnt that its backlog was safe, since only its own accepts told its disk so. The stack now tells the disk after each failed sync.

Six hours still ended with 9% more memory than ten minutes. To find out why in a minute, we restarted the group twice a second and compared two checkpoints member by member, which their stored names allow.
Five tables had a row for every restart, and each now forgets what can no longer be asked about. Worse, no undelivered message was forgotten while any node was stalled, in case that node delivered it later.
With a node cut off for good, that grew without end, and every sweep read it all. A stalled node can hold only what was under way as it stalled, so the checker now keeps a minute on each side of that.
`ManyRestarts.LeaveNothingBehindUnderARetentionLimit` and `LongStall.MayEndWithAMessageThatTheOthersLostHoursAgo` test the two sides.

With all that fixed, six hours still had 8% more. The heap in use, sampled between checkpoints, rose by about 80 bytes a second, and the difference of two heap profiles named the cause: the injector kept every repeat of a fault that waits for a frame. It now keeps each once.
The allocator also held on to as much as 4 MB after a checkpoint, which is now given back.

A resume also grew with the number of earlier resumes, since the outline kept each one's vehicle and identifiers. The 150th took 0.85 s of processor time, and takes 0.22 s now that an info leaves out what the next one repeats. About 2 kB is still added by each.

## Counters

An era outgrows its 2³⁰ positions in two days, the log's length passes 2³² in a week, and a message number wraps in 17 days. `tests/campaign/wraps_test.cpp` starts all three just short of that, with a year on each node's clock, and aims six faults at eight instants around the crossing.
Another test resumes real processes just short of 2³² µs, 2³² ms, 2⁵³ ns and a year. The simulator's own bus time, which is 64 bits of nanoseconds, starts from 0 in both.

Once, 2,400 random scenarios were run that way. None lost data or gave a wrong answer that it did not also give without the wraps. Five broke a time limit only with them, and 14 broke a promise either way.
The five were not traced. They are of the same two kinds as most of the 14, and the wraps change the stuff bits of every frame.
