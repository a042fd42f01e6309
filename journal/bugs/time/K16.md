# K16: a message that is only just on time is flagged `late` (open)

**Found by** its author, in the known failures of 0.4.0. Judged by a model that did not write the code.

**How K16 shows.** A delivery at 199.7 of 200 ms has the flag. That breaks Timeliness, by which no message between correct members is flagged.

**Cause.** A receiver overestimates an age by up to a step of the stamp, the stream's jitter and twice the clocks' error ([late-flags](../../late-flags.md)).
One cause with a wider margin is cured ([jitter-wraps-claim-late-not-flagged](jitter-wraps-claim-late-not-flagged.md)).

**Why the flag cannot be mended.** Every delivery past its deadline must have it, and clocks differ by 30 µs, so some margin remains with any stamp. A finer stamp narrows it, and costs
bits in frames of buses that are too full already. The cure is to deliver sooner, and `analyze` counts the margin. Of the nine listed inputs that show it, eight
also miss deadlines, and eight are in a refill.

**Test.** The `flagged-late` lines of `tests/known_failures.toml`.
