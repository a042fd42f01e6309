# An outside check of the refill's chunks, last messages, gateways and the pool

A tester, a model that wrote none of the product, tried each as it was merged, with [`experiments/outside-check`](../experiments/outside-check/README.md).

## What the check gained

The recorders replay chosen streams. Each replaced disk is read alone, and must be whole in time without a cross-link too. Equal frames are counted.
New mixes aim faults at a gateway's reports, crowd up to 16 segments behind a few gateways, and misread a refill's chunks. A seed of an earlier check needs that check's commit.

The judge of gaps now dates a gap by the next delivery, and not by the program's clock. The judge of retention raised a false alarm in a run without a history, where a later message had been accepted. It allows for that now.

## Finds

| find | state |
| --- | --- |
| A pool passed jobs that fail on one machine: a sent file lost its age, and `.git` and names that are not UTF-8 had no decoys. | Cured. At 7b5204b1 a decoy still lacked its file's age, and a sent link arrived as a plain file. |
| With two disks lately old, `fetch_latest` gave a stale, provisional value although every computer was there. | Cured. |
| After 26 restarts, replies to fetches starve a refill, and no replica is in step 3 s later. Nothing is lost. It is `load.py --seed 24000103 --mixes eras`. | The refill is [mended](copies-in-doubt.md#replies-starved-a-refill). Replicas are still late. |
| Kestrel's checker asked a gap of a gateway that the view had lost. | Cured. |
| It blames a refusal after a `send` at time 0, and calls delivered readings lost once a babbler has wrapped their counter (seed 25100099). | Open false alarms. |

The gateways held. In 80 vehicles with 16 lone crashes each, the cable carried just as many commands as were delivered, or with `"drop"` no more.
One wrong guess: the fetches that stood still in the last check are not starved by other replays. They wait for a refill, or for their node's rebuild.

## The last check

`load.py --seed 25000000` and `--seed 25100000` flew 1,038 runs at ef2a5aa6, after the last change to the core. The aim was 2,000, and the machine was too busy for that. Runs past a stated limit: 0.
They had 9.1 million accepts, 4,759 crashes and 874 power cycles.

- **Its judges found nothing lost or wrong, and no promise broken.** 156 runs or more had a retention limit, and none dropped a last message.
- Kestrel's own checker failed 40 runs, 30 of them on unproved vehicles. It found missed times, refusals, and four exclusions on stock adapters. Only the false alarm above was traced.
- One fetch stood still to the end, one replica never came into step, and two leavers' runs had an `unknown` that may lack an excuse. They were not traced.
- These mixes seldom replace disks at the promised pace beside a repeating fault, so they say little about [the known losses](../docs/known-issues.md#lost-data-and-wrong-answers) there.
- At c56e07c4, `misread.py` got no wrong bytes in 1,234 runs. In 42 more an outage drove the sender's stock adapter bus-off, which is a stated case, and one of those delivered wrong bytes.
