# Scripted recoveries

**Problem.** Of 14 past fixes taken out one at a time, 12 left their regression test passing: a seed stops reaching its bug
when timing shifts. Nor could a reviewer see a recovery without reading a trace of thousands of frames.

**Choice.** Text scripts that aim at frames by kind, on the real stack and wire, in `tests/recoveries`. A fake wire would
have been simpler, but most recoveries rest on arbitration, merged frames and silence. The 37 scripts take half a second,
with eight seeds each.

**What a listing holds.** Each bus's frames in order, with senders and without times. The buses are listed apart, so that a
life-sign on one cannot reorder the listing. Marks are asserted by commands that rewriting leaves alone, so a rewritten
listing cannot hide that the rare path is gone.

**What failed.** Running each script under several seeds showed what jitter decides. Of the first 18 scripts, at least 6 changed
with the seed:

| cause | remedy |
| --- | --- |
| Followers race to promise, within 2 µs. | `blur` lists a run of one kind without senders. |
| A link that returns in mid-round may or may not destroy a frame. | End the fault after a frame, not after a time. |
| Idle rounds fall inside a `wait`. | List only the kinds that matter there. |

After that, 33 of 34 scripts gave one listing under 300 seeds, and the last was mended in the third way.

**Deceiving a sender** takes two flips: the last bit but one at those who are to miss the frame, and the last bit at everyone
else, who then do not see the error flag begin.

**Deadlines are not checked after a replay.** A guest controller sends it, past any guardian. That is beyond the bound, which the
checker cannot see. With the leader dead, one stale commit made a delivery take 2.6 ms.
