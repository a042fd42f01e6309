# The outside checker, held to the promises' text

## The problem

`tests/outside` agreed with `kestrel check` partly because both had the same excuses. Its source showed four that the
promises do not give: any surge put the whole run beyond the bound, a correct node could be removed for 200 ms after
the run had been beyond it, a member that had been through an outage was not asked about a removal, and only members
made a quorum. Of the 27 runs in `tests/cases`, seven exited 0 with a real breach in them.

## What was chosen

The checker was rewritten from the text, without reading `src/verify`. Every condition is a set of instants
(`spans.py`), so a sentence becomes one expression and an excuse is a named set that a test can walk to the edge of.

| question | options | choice |
| --- | --- | --- |
| What the checker's own tests judge | Doctored recordings; made-up histories | Made-up ones. A recording changes with the protocol, and cannot put an event 1 µs either side of a limit. About 170 tests take 1 s. |
| When a bad window starts to excuse | From its start; from its end | Its end, so that a fault cannot excuse a breach that came before it. |
| Which submit an equal payload belongs to | The earliest that fits; the latest | The latest, found backwards. The earliest blames a message that died with its sender for a later one's delivery. |
| Who loses Timeliness in a surge | Every stream of the class; those seen to submit early | Those seen. A stream with a period of a second often keeps its rate through a surge, and the text excuses only one that exceeds it. |
| "One attempt in ten" | Read the record's attempts; ignore it; estimate it | Estimate it. Reading attempts would share the record's format with the product, and ignoring it drops an allowance. |

## What went wrong

- I expected a paused sender's late release to look like a stream running fast, and wrote an exception for it. Taking it
  out changed nothing in some 50 runs, so it is gone.
- The first backward matching gave a replayed payload to the newest message, shifted every earlier one, and so invented
  missed deadlines. Positions that no submit can explain are now set aside first.
- Where two eras shared positions, a node's delivery was timed against the other era's message: 35,309 false
  `late-unflagged` in `era-reuse-48`. The entry must now be equal first.
- A message that a node never got was judged by the bound up to its first delivery elsewhere, not up to its deadline.
- A burst was taken for one stretch from its first frame to its last. The protocol stops using a bus that fails, so one
  burst lasted 288 ms and paused every clock. Cutting it at the first gap then let its remaining frames excuse a
  removal. It is now a series of stretches.
- A computer that reported `excluded` was counted as outside the view at once, which let a protocol put its own run
  beyond the bound.

All but the first were found by judging the cases and 4,000 random runs with both checkers and reading the differences.
