# Changing a vehicle

## Nodes with another plan

**Problem.** The fingerprint sealed snapshots and hellos, so such a node never joined. But nobody was told, the fingerprint left
out names and periods, and the node's own requests went out under identifiers that could be data in the group's plan.

| option | result |
| --- | --- |
| Stay silent until a sealed frame is heard | Not built. Every restart would wait up to 33 ms for a disk announcement. |
| Fixed identifiers in every plan | Not built. They would have to outrank urgent data, or wait behind bulk. |
| Give `hello` the length code 15 | Worked, but sigrok decodes such a frame as CAN FD, and the export test failed. |
| **Remote 29-bit greetings, and `hello` only with a like majority** | One more short frame before an era is founded. |

The node finds out by itself, from a working group that never answers. A reply from the group would be surer, but a guardian with
the right table stops most of the stranger's frames, so the group may never hear it.

## Leaving

The protocol could already remove a node at its own request, for one that restarts while still in the view. Leaving is that,
after the last outcome. A leader does not hand over first: the clock's proof needs every round that leaves a computer in the
lead to be its own, and a take-over costs no deadline.

Wrong guess: that a node is gone once it is out of the view. Two of three computers left together, saw that no majority
remained and asked to join again. One was then free to go while its request was still pending, was admitted after it had gone,
and the other counted on it. A node now waits for its own request.

## Resuming

The log holds indices. Rewriting the disks would need every machine's at once, and a way back from a crash half way. A table of
names for each era would need a new disk format, and a translation in every fetch and refill. Keeping each index for good needs
neither, so 0.1.0's disks resume as they are. The price is that retired names use up the 64 nodes and 2,000 streams.

One checker judges the whole record with the latest vehicle. That is why a stream's timing cannot change under its old name:
the earlier part would be held to the wrong rate.
