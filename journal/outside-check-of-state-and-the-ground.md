# An outside check of replicated state, the ground link and branches

A tester, a model that wrote none of the product, tried each of these as it was merged, with [`experiments/outside-check`](../experiments/outside-check/README.md).

## How a state is judged from outside

The oracle cannot compute the right state from the log. An input that was delivered and never accepted may or may not be in a rebuilt state, and both are right.
So the recorders' state is a hash of its inputs, and each `apply` writes the hash before and after into the diary. Those steps form a tree, and any hash that a replica shows names one path through it.
The judge then asks whether that path rises, and has every accepted input. Every byte of an image depends on the hash and on its own place, so parts of two checkpoints cannot pass for one.

## Finds

Random runs found those about gateways, the endless refill and the two about fetches. The others came from writing small, awkward programs by the manual.

| find | kind |
| --- | --- |
| A pool passed a job whose program rewrote a module, though the submitter's own flight had failed. It never compared a vehicle that had files of its own, or any marks. | false passes |
| A Python state with a shared list or a `bytearray` was another state after it was loaded. After a power cycle all replicas agreed on it, so the run passed. | wrong answer |
| Branches shared a program's temporary files, and parted its duplicated descriptors and hard links. | wrong answer |
| A fleet's resume brought back a file that a program had deleted. | wrong answer |
| A program's own long replay held its replica's rebuild up for 7.5 s in place of 0.12 s. | broken promise |
| A writer that lost its segment for the second time wrote nothing for 87 ms. Waiting commands got no fate at a run's end. | broken promises |
| In the first form of retention's last messages, a refill never ended in 7 of 150 runs, and a new disk answered `fetch_latest` without them. | broken promises, so that part was not merged |
| The adversary never sent on a ground stream. | a search that left traffic out |

## What held

- 44 flatsats whose cross-link lost, damaged and repeated up to 80% of its datagrams, through kills and swaps. Five had a replicated state.
- The veto's assents, against 2,450 sets of further faults after an objection that all had heard. Three other runs delivered wrong bytes, in [two stated cases](../docs/corruption.md#the-senders-veto).
- 25 aimed campaigns of ten runs on random vehicles had the same histories with branches and without.

One wrong guess: `misread.py` timed its further faults by a run without them. A crash can move the objection into a later fault, which is a stated case, so such runs are now counted apart.

## The last check

`load.py --seed 9000000` flew 800 runs at b17035c5, after the last change to the core. The aim was 2,000, and the machine was too busy for that. One run passed a stated limit.
They had 8.0 million accepts, 4,435 crashes and 907 power cycles. A state was in 250, gateways in 234, sends in 221, an age in 210 and a retention limit in 101.

- **Retention dropped a stream's last message in 21 of those 101.** That part is not merged. Nothing else that was accepted was lost, and no program was told anything wrong.
- The judge of gaps raised one false alarm (seed 9000430). Nodes were killed before the first view, so vehicle time began 217 ms late. The program was told of 280 readings for 220. That judge is not mended.
- Kestrel's own checker failed 30 runs, 26 of them on unproved vehicles. It found missed times and refusals, one needless restart, and two commands `dropped` or `uncertain` without need. None was traced.
- In three runs a fetch stood still to the end, and in one of those a replica on a sensor never came into step. They were not traced either.
- `misread.py` got no wrong bytes in 683 runs. In 21 more an outage drove the sender's stock adapter bus-off, which is a stated case, and two of those delivered wrong bytes.
