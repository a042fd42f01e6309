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

With those gates 82 of 4,000 campaign runs failed (2.1%), where 160 of another 6,000 had before (2.7%). But five tests still found nodes
that kept different frames, and the adversary delayed an attitude message by up to 17 ms.

## Why one bad bus still split nodes

Bit traces of those tests, of 23 shrunk campaign failures and of the adversary's scenarios showed these kinds.

| kind | cause | cure |
| --- | --- | --- |
| forged roll call | One dominant slot made a call, and two made a need. Error flags after a stuck medium's release passed for both. The bad medium was then safe from blame for a window, so the good one was shut. | Callers sign, a need takes five of six slots around two guards, and it only reopens the medium. |
| stale caller | A node that called just as a medium stuck answered as a caller when that was released, however much later. | A call lasts 64 bits. |
| half deaf | A node that missed the break on one medium went on using it. Its flags forged answers, and it turned passive. | It uses neither during a roll call. |
| one flip in a break | The needed medium seemed dead, or its answers came too early. | Call again. Shut a medium only if it is void twice. |
| a flag on the shut medium | Over the end of the CRC it shows as two or three bits, and we waited for four. | Two are enough in a run of six, or with an error. |
| a silent bridge | A node between the group and an outsider never saw an error frame end, so it never called. | Whoever hears a call that reached no central node calls too. |
| stragglers | A fresh node had not shut the noisy medium, and further flips hid its names. | The roll call says which is shut. Eight errors in a row cause one. |
| wrong blame | A medium that reopened in mid-frame made the other seem to have lacked a bit. Once the good one is shut, every lost bit is blamed on it. | A masked bit blames nobody. |
| a fresh node | It took a stuck medium for a second version of the frame, and flagged it. That beat the proved attitude bound. | It listens first. |
| a slow driver | The gates hid the first bit of each overload flag, which counted eight errors. Restarts then fed each other for up to 300 ms. | They show it. |
| no way back | With both media dead, or one dead and one stuck, a sender went bus-off and was deaf when they returned. | The loop-back. |
| an absent voter | A paused computer, or one with no vote, made a majority on a cable that had none. | Only one that is present answers. |

Our wrong guesses:

- **A shifted roll call needs no repeat.** Without one, a flip near a break's end hid a need in at least 8 of 600 runs.
- **A call may begin one bit after the frame.** That is too late to outvote it: 33 of 100 runs differed at 1% wrong bits.
- **Count the shut medium's bits across errors.** A burst on both then used up the calls that a later cut needed.
- **A sender with 48 errors should shut the medium that it suspects.** That saved 3 of 10 excluded nodes in 4,000 runs with wire faults only. But 150 runs failed, not 125, mostly on the time to remove a node.

## What each rule gains alone

At 1afd045, with one rule left out ([the patch](../experiments/gates/README.md)). The cases are 188,654 with one flip, crash or cut, under any mix of shut media.
The runs are 850 under traffic with a noisy medium, and 300 with both media cut.

| `OFF` | left out | cases that differ | noisy runs that differ | most lost in a window | both cut: runs that fail, most lost while settling |
| --- | --- | --- | --- | --- | --- |
| | nothing | 0 | 0 | 31 | 0, 21 |
| 1 | silence during a roll call | 2 | 2 | 108 | 0, 16 |
| 2 | the repeat | 145 | 2 | 29 | 0, 21 |
| 3 | calling after another's call | 0 | 0 | 60 | 1, 790 |
| 4 | saying which is shut | 0 | 0 | 128 | 0, 21 |
| 5 | a call after eight errors | 0 | 0 | 77 | 0, 85 |
| 6 | two bits of a flag | 2 | 0 | 36 | 0, 21 |
| 7 | a second call for the shut medium | 20 | 0 | 31 | 0, 21 |
| 8 | no names from the shut medium | 0 | 0 | 31 | 0, 21 |
| 9 | ignoring a medium with outsiders | 0 | 0 | 31 | 128, 846 |

Rule 8 was added when a square wave got the good medium blamed. With the others in place these runs show no gain from it. The signature was not measured alone.

**The second look stays.** Without it, nodes differ beside a sound medium in 2,899 of 39,912 cases of four flips, and in 701 of 38,075 pulses. With it they differ in none.
It costs nothing that we could find: 63 of 3,000 campaign runs with wire faults fail either way, and 444 nodes are misled with it, 491 without.

## Searches

Four nodes, every case, at 1afd045 (`KESTREL_WIRE_CASES=1000000000 wire_test`). Wherever nodes differ, the wire has recorded them as misled.

| faults | cases | nodes differ |
| --- | --- | --- |
| one flip, any cut of a medium, any mix of shut media | 4,228,200 | 0 |
| one flip, the sender's crash at any bit, any cut | 1,905,300 | 0 |
| a crash or a cut at any bit, any mix of shut media | 586,764 | 0 |
| two flips in the last two bits, with the sender's crash, and a cut or shut media | 8,845,200 | 0 |
| two flips anywhere on one medium | 2,737,800 | 0 |
| two flips on one medium, the second near the end, and any cut of it | 3,543,750 | 0 |
| two flips near the end on either or both media, any cut | 4,232,250 | 0 |
| a pulse of up to 48 bits on one medium, any cut of it | 2,246,400 | 0 |
| two flips on the only medium | 787,500 | 240 |
| a flip, and a medium that fails near the end | 419,580 | 112 |
| two flips in the last two bits, and such a failure | 874,800 | 584 |

Three and four flips around a frame's end were only sampled: none differ in 75,573 of 65 million cases.

## Frames lost

The analysis allows 4k + 4 in a window for a medium that fails in one way, beside k omissions on the other. This is the most that four climbs of 6,000 steps found
(`KESTREL_WIRE_STEPS=6000`). It is no proof, and no node starts in these runs. One that does can cost k + 1 more.

| bad medium | k = 1 | k = 2 | k = 3 |
| --- | --- | --- | --- |
| one flip in any frame, with the gates of c738a53 | 18 | 18 | 25 |
| one flip in any frame | 4 | 10 | 14 |
| dead, stuck or cut, once | 2 | 5 | 6 |

Under random traffic at k = 2, eight nodes agreed in all 200 runs of each row. In brackets are 100 runs with the old gates, where a star means that nodes differed.

| bad medium | most lost in a window | if it is also cut |
| --- | --- | --- |
| burst | 5 (5) | 14 (14) |
| noise | 5 (5) | 10 (9) |
| bad transmitter | 7 (7) | 7 (6) |
| one flip a frame | 5 (5) | 10 (10) |
| two to five flips a frame | 35 (81) | 23 (58) |
| dies and sticks by turns | 10 (17) | 16 (39) |
| moving cuts | 24 (21) | 20 (19) |
| 1% of the bits wrong | 11 (13) | 23 (64) |
| 10% | 20 (194*) | 26 (286*) |
| 50% | 8 (156) | 11 (211*) |

With both media cut, none of 1,200 runs fails, where 2 of 600 did.

## Campaigns

The same commit, 1afd045, with the gates of c738a53 and with its own. The seeds were not used in the work above.

| | runs that fail | a correct node excluded | removed | needless restarts | misled nodes |
| --- | --- | --- | --- | --- | --- |
| 3,000 from 53000000, before | 37 | 1 | 0 | 0 | 131 |
| after | 35 | 0 | 0 | 0 | 151 |
| 3,000 from 54000000 with wire faults only, before | 74 | 14 | 2 | 6 | 1,289 |
| after | 63 | 9 | 1 | 1 | 444 |

`kestrel adversary vehicles/kestrel-9.toml --climbs 12 --steps 500` found 8.5 ms for attitude under the whole bound before, and finds 3.4 ms.
But `--seed 2 --climbs 16 --steps 700` finds 6.7 ms in one climb, and at most 3.8 in the others. There a computer is cut off twice while another is away, and the group
takes some 40 stands to carry its log on. No connected nodes kept different frames in that run. The simulator's speed is unchanged within the noise of three runs.

## What still fails

- **Several wrong bits in every frame** got both media named, so neither was shut. [K49](bugs/order/K49.md) has the cure.
- **Faults on both media can still cost a correct node its membership.** In most of the runs that we shrank, a node's transmitter was bad on the medium that the others needed,
  or a node that was bus-off on both made the cables seem crosswise. The gates cannot see either. We did not trace the ten runs in the last row above.

## The circuit

`hardware/gates.v` takes 1,343 LUTs and 291 flip-flops of an iCE40 (Yosys 0.69), where the prototype's, which lacked the fallback, took 394 cells with 119.
It matches the model over 12 million bits for each of three sets of parameters (`tests/system/order/test_circuit.py`). The other nodes there are models too,
so that roll calls are answered and crosswise cuts are reached.
