# Carrying a forked log on

*Measured on the prototype of the present core, which 4752f98 holds as `--protocol chain`. "Today" is [the rounds core](rounds-core/README.md).*

It took 593 lines added and 33 removed in `src`. Most restarts after brief cuts become a delay.
**The default campaign fails as often as before. The promises' excuse for a restart shrinks, but is still needed.**

## Before

`order/hole`, `correct-excluded` and `unknown` together now fail 1.3% of runs, not 3.3%. Of 14 shrunk holes, 8 were crosswise cuts,
3 a cut bus beside a bus-off computer, 2 noise or babble, and 1 a brief cut. Of 15 exclusions, 12 were three flips.

## The rule

A computer whose log is stuck stops vouching and tells what it has vouched for. It may *carry* its log on if, for every fork,
those who may have vouched for that fork, plus those who have not told, are fewer than a majority. A computer out of the view for seven beats
has no vote and does not count. The carry is one frame in the log. Votes return, positions go on, and members holding that log stay members.

## Why it is safe

- No fork can ever be confirmed, and no vouch counts across a carry.
- Of rival carries, each computer follows at most one, and none after a restart.
- Only a minority may vote without the newest entries, and nobody writes beyond a hole.
  Without that last rule, 40 of 200 aimed runs left a hole on the disks; with it, 0 of 100. The unchanged prototype had this fault too (1 of 120).

`carry-model.py` finds no breach in 4.2 million states, with 3 and 5 computers. Removing any of ten rules gives one.
It found one real error, now mended. It does not model disks.

## Measured

Fresh seeds, without→with. Aimed rows are 100 runs each, on six-nodes and Kestrel-9 (`experiments/chain/lost_votes.py`).

|faults|restarts|failed runs|
|---|---|---|
|f dead, another cut for 0.3–3 ms|98→0|0→0|
|a majority cut in turn, 1 ms each|100→0|55→58|
|one cut, then f crash|100→2|24→66|
|f dead, another paused for 6–14 ms|59→45|0→0|
|cuts in turn, then the rest crash|100→83|46→72|
|two computers crosswise|49→33|49→32|
|default campaign, 4,000|holes 27→23|99→101 (27 cured, 29 new)|
|relentless campaign, 2,000|holes 52→22|113→94 (63 cured, 44 new)|
|cases and regressions, 120||12→9|

Neither campaign has an Agreement failure or a new Durability failure. Elsewhere, relentless seed 960407 broke `agreement/not-submitted` with and without it.

In the first two rows, tolerating no forked vouch (roughly what keeping votes across a snapshot could reach) leaves 59 restarts. Not telling forks apart leaves 7.

## What failed

- A group that goes on is held to its deadlines, and a carry misses them. Over both campaigns, `removal-time` rose from 33 to 53 and `deadline` from 19 to 44.
- A forked computer reports `excluded` about 3 ms later.
- `restart-without-need` restarts either way. The checker excused that before, and now does not.
- Of the 23 remaining default holes, 13 are crosswise cuts.

## What remains

Proposed in place of that excuse, and not yet checked against the records:

> A computer is *behind* from an injected fault that makes it miss or misread a frame until it rejoins, for at most 100 ms after the fault. It counts against f for deadlines and removal times.
> The group may restart only if (a) for over 3 ms no segment joins a majority of running computers, not counting restarted ones that have not rejoined;
> (b) computers that are behind or failed are a majority, and one failed for over 3 ms, no earlier than 30 ms before another fell behind; or (c) computers are crosswise.

No protocol that acts on a bare majority of independent vouches can always avoid (b). Either of two forks may have had its majority, and only the failed computer knew;
or it alone held the newest entries. A restarted computer has forgotten likewise. The rest of (a) is this prototype's patience, and (c) is the channel's.
