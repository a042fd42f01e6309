# Labels on breaches

## The problem

About one campaign run in a hundred breaks one of Kestrel's own promises. A user could not tell a known bug from a new one, or from a run that no design could pass.
The README and the manual each had a table of issues, written by hand, and neither named the check that an issue fails.

## One list

`docs/known-issues.toml` has every issue, with a name, the checks that it fails and whether it is a limit. A script writes both tables from it, and a test fails if they are stale.
The build takes the file in as text, so `kestrel issue` works without the manual.

## What may get a label

A wrong label is worse than none, since it hides a new bug. The checker sees faults, deliveries and frames, and nothing of carries or snapshots.

| option | verdict |
| --- | --- |
| Label by the check and the scenario's kinds of fault, as a table in the list | Not built. Campaigns draw nearly every kind into each run, so any late removal would match. |
| Label by the protocol's own counts of rare paths | Not built. They are totals of the run, and the checker is not to take the product's word. |
| Shrink each failure, and match the faults that are left | Not built. It costs hundreds of runs for each failure, and `run` could not use it. |
| **Label where the history shows the mechanism at the time of the breach** | In use, for four issues. A fifth label was withdrawn: a loss is dated at the end of its run, so a later and harmless swap got it called a limit. For the rest, `kestrel issue CHECK` lists the candidates. |

A late rejoin on a slow bus has no label for that reason. A slow snapshot and a rejoin that is stuck look the same when the time runs out.

A late accept is called a limit only by a lower bound. The payloads that the returning computer lacks must be more than the whole bus carries in 50 ms, at three useful bits in four.
So some runs that no real design could pass are still called a bug. A full disk does not count as away, since its computer has heard the messages.

## Checked

An earlier study had traced and shrunk campaigns' failures, and named each by its mechanism. Of its inputs, 34 still fail. The five that it had filed under the labelled mechanisms got those labels:
two late accepts, told apart as it had told them, two removals behind a carry, and an overloaded CAN FD vehicle. One more late accept, which it had not traced, got a label. The other 28 got none.
