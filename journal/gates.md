# The gates

The core wants one channel on which all nodes keep the same frames. It has two cables, either of which may be cut, stuck or noisy,
and CAN itself lets one flip in a frame's last bits split the receivers. The first three sections' figures are of the prototype
(`experiments/channel`, `experiments/chain/cuts.py`).

## One verdict on a frame

Cases in which four nodes differ or keep a duplicate:

| rule | 1 flip, of 3,930 | 2 flips, of 54,000 | the same, one medium dead | worst delay, µs |
| --- | --- | --- | --- | --- |
| plain CAN | 42 | 7,950 | 8,234 | 145 |
| by where flags begin | 28 | 4,620 | 4,940 | 260 |
| flags end by position 6 (our first guess) | 14 | 2,816 | 6,086 | 145 |
| flags end by 7 | 0 | 716 | 4,424 | 260 |
| that, with an extra overload frame | 0 | 936 | 5,384 | 161 |
| three samples | 0 | 1,136 | 4,624 | 260 |
| an extension like MajorCAN's | 0 | 768 | 2,960 | 265 |
| a vote of three in four bits | 0 | 0 | 0 | 261 |
| **the vote, and the line held while the sender reloads** | 0 | 0 | 0 | 151 |

A second look, for votes that came over one medium only, cut failures under dense mixtures of faults from 61 to 8 in 2,000 runs.

## Shutting a medium

Most omissions in 10 ms, with 48 nodes and two on the good medium. A star means that logs differed.

| bad medium | never shut | first draft | blame named in hidden bits |
| --- | --- | --- | --- |
| burst of 50 | 56* | 5 | 6 |
| burst seen by one rotating node | 125* | 117* | 6 |
| cut and 20% noise | 32 | 72* | 7 |
| two random flips a frame | 98* | | 24 |
| 10% of bits wrong | 185* | 15 | 172* |

Logs split without any one of naming, spotting a silent medium, reopening a shut one, and restarting a controller before it turns passive.
Dropped: a 500 ms quarantine, counting without a window, blaming the first difference, and blaming the only medium in use.
We had planned for five omissions a window at k = 2, and measured eight with one flip a frame.

## Both media cut

Two nodes with opposite links wrecked the channel for all: 201 omissions a window. A coupler between the cables cures that only if it is
on before the second fault, and at 1 Mbit/s its delays take up to 940 ns of a bit. In 300 runs:

| rule | keeps a whole segment | settles within 20 ms | errors after settling |
| --- | --- | --- | --- |
| none | 226 | 20 | 33,890 |
| outsiders only listen | 237 | 120 | 1,358 |
| leave the first cut bus | 298 | 255 | 2,545 |
| fall back to a, and try b when software hears no majority | 300 | 222 | 976 |
| that, with a hidden call after each frame | 299 | 231 | 169 |

Leaving the first cut bus broke 75 of 200 runs with one bad bus, so the prototype took the last row. But it tried a first, so a majority on b alone
restarted the group in 40 of 50 runs.

## The roll call

One bad bus could also exclude a correct node. Pulses made controllers passive, three flips passed the CRC, and the second look took a late
dropper for a keeper. So the gates were rebuilt. They destroy a frame of which the media carry two versions, and take the second look on the medium that carried no vote.
When both media are cut they ask the computers, in bit slots, on which one a majority is. That needs no software, and never tries the wrong medium.

With the new gates 82 of 4,000 campaign runs from seed 920000 fail (2.1%). Before, 160 of 6,000 failed (2.7%). These are different campaigns,
so the gain is only indicated, and no rule was measured alone.

The rest is from `KESTREL_WIRE_CASES=40000 KESTREL_WIRE_SEEDS=100 wire_test`. Searches play even samples, not every case.
No nodes differed under a flip with the sender's crash, two flips in the last two bits, two flips on one medium with any cut of it, four around a
frame's end, or a pulse of up to 48 bits. They differed, but only where the wire records them as misled, under two flips on the only medium (12 of 34,240),
and under one or two flips with a medium that fails (10 of 38,144 and 26 of 38,035).

Under traffic, eight nodes agreed in all 100 runs of each of these. The tests put no useful limit on the frames lost, which often exceed the prototype's eight:

| bad medium | most lost in a window | if it is also cut |
| --- | --- | --- |
| burst | 5 | 14 |
| noise | 5 | 9 |
| bad transmitter | 7 | 6 |
| one flip a frame | 5 | 10 |
| two to five flips a frame | 81 | 58 |
| dies and sticks by turns | 17 | 39 |
| moving cuts | 21 | 19 |

## What still fails

These five tests are in [experiments/gates](../experiments/gates/README.md), not in the suite. The causes have not been traced.

| test | nodes differ, or frames do not get through |
| --- | --- |
| one flip, any cut of b, and any mix of shut media | 121 of 39,516 cases, none recorded as misled. One: a flip at -27 on a, b dead, and one node has shut each. |
| a cut of a at any bit, and any mix of shut media | 2 of 22,745, neither recorded as misled. In both, a is cut at -17 while all have shut b. |
| random wrong bits on one medium | At 10%, 19 of 100 runs, and 69 if it is also cut. At 50%, 0 and 38. At 1%, none. |
| a square wave on one medium | With a period of 48 bits, 3 of 100 runs, and 41 if it is also cut. With 2 or 10 bits, none. |
| both media cut | 2 of 600 runs, seeds 41 and 284. All healed once the cuts were mended. |

## The circuit

`hardware/gates.v` takes 1,120 LUTs and 266 flip-flops of an iCE40, where the prototype's, which lacked the fallback, took 394 cells with 119.
It matches the model over 12 million bits for each of three sets of parameters (`tests/system/test_circuit.py`). The other nodes there are models too,
so that roll calls are answered and crosswise cuts are reached.
