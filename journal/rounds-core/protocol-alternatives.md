# Alternatives to the default protocol

The default protocol makes several choices that each had a plausible rival, and it missed two goals on Kestrel-9: 15%
overhead and 7,500 messages/s. We built each rival, and three ideas of our own, as a patch against commit `d734107`.
None of the rivals is better overall. Several patches pass 7,500 messages/s, each at a price. Only an unsafe
prototype gets under 15%.

```sh
experiments/protocol/measure.py            # applies, builds and measures them all
experiments/protocol/measure.py no-hold --vehicles kestrel-9
```

## Method

Bus b is dead unless a table says otherwise. Times are worst cases in ms of bus time, over seeds 1 to 3.

- *Overhead*, its three largest parts (in % of the bus), *capacity* (messages/s), *attitude* and *telemetry* are without
  faults, measured as in `docs/figures.md`. Capacity moves in steps of about 40.
- *Edge* is attitude, within the bound, in 10 s of `one-bus-edge.toml` a seed.
- *Adversary* is `kestrel adversary --climbs 8 --steps 100` against attitude, first with omissions only.
- *Broken* lists promises that failed in the fault-free or edge runs.

**The adversary columns rank nothing.** A short search either stumbles on one of that commit's slow recoveries or does
not. `no-mask` changes only stuff bits, yet moves `loop-rates` from 3.17 to 4.58. The full search takes the default on
Kestrel-9 from 1.30 and 1.94 to 2.19 and 2.34. For the same reason one entry under *broken* is weak evidence. No patch
has timers tuned for it, and none changes `kestrel analyze`.

## Results

| kestrel-9 | overhead | order / votes / life-signs | capacity | attitude | telemetry | edge | adversary, k | adversary, k and f | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| default | 17.5% | 4.6 / 3.9 / 8.2 | 7,387 | 0.73 | 6.25 | 1.43 | 1.30 | 1.94 | none |
| name-list | 23.9% | 10.5 / 4.1 / 8.2 | 6,675 | 0.73 | 12.33 | 1.44 | 1.70 | 7.29 | none |
| name-bitmap | 19.0% | 6.0 / 3.9 / 8.2 | 7,237 | 0.73 | 14.10 | 1.43 | 1.41 | 2.49 | timeliness, membership |
| no-hold | 17.6% | 4.6 / 3.9 / 8.2 | 7,688 | 0.92 | 6.44 | 2.85 | 1.87 | 3.11 | timeliness |
| hold-in-trouble | 17.6% | 4.6 / 3.9 / 8.2 | 7,688 | 0.92 | 6.44 | 1.48 | 1.54 | 2.31 | none |
| signed-two | 18.9% | 4.6 / 5.3 / 8.2 | 7,200 | 0.76 | 6.33 | 1.47 | 3.39 | 5.74 | none |
| signed-all | 21.6% | 4.6 / 7.9 / 8.2 | 7,050 | 0.76 | 6.33 | 1.47 | 1.32 | 1.85 | none |
| spread | 17.5% | 4.6 / 3.9 / 8.2 | 7,387 | 0.73 | 6.25 | 1.43 | 1.35 | 1.92 | none |
| no-mask | 17.5% | 4.6 / 3.9 / 8.2 | 7,387 | 0.73 | 6.07 | 1.47 | 1.31 | 2.35 | none |
| witnesses | 14.1% | 4.6 / 3.9 / 4.8 | 7,763 | 0.73 | 6.08 |  |  |  | none |
| big-quorum | 21.8% | 4.6 / 7.8 / 8.2 | 6,938 | 0.82 | 7.98 |  |  |  | none |
| no-leader | 26.3% | 9.0 / 7.8 / 8.2 | 6,638 | 0.93 | 7.39 |  |  |  | none |
| lean-life-sign | 17.3% | 4.6 / 3.9 / 8.0 | 7,387 | 0.73 | 6.25 | 1.44 | 3.41 | 2.07 | none |
| data-as-life-sign | 16.3% | 4.6 / 3.9 / 7.0 | 7,538 | 0.73 | 22.18 | 1.44 | 2.20 | 2.34 | none |
| data-as-life-sign+lean-life-sign | 16.1% | 4.6 / 3.9 / 6.8 | 7,538 | 0.73 | 22.22 | 1.43 | 1.40 | 2.34 | none |
| early-release | 17.6% | 4.6 / 3.9 / 8.2 | 7,538 | 0.73 | 6.25 | 1.47 | 1.35 | 3.52 | none |

| loop-rates | overhead | order / votes / life-signs | capacity | attitude | telemetry | edge | adversary, k | adversary, k and f | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| default | 22.9% | 8.6 / 7.1 / 6.5 | 7,464 | 0.93 | 7.50 | 1.32 | 1.43 | 3.17 | none |
| name-list | 27.4% | 13.0 / 7.2 / 6.5 | 6,991 | 1.06 | 9.96 | 1.55 | 1.91 | 2.53 | timeliness |
| name-bitmap | 24.7% | 10.4 / 7.1 / 6.5 | 7,227 | 0.89 | 15.65 | 1.48 | 2.01 | 3.04 | timeliness, membership |
| no-hold | 22.7% | 8.5 / 7.1 / 6.5 | 8,031 | 1.14 | 7.58 | 2.44 | 3.78 | 2.91 | timeliness, recovery |
| hold-in-trouble | 22.8% | 8.5 / 7.1 / 6.5 | 8,031 | 1.13 | 7.58 | 1.81 | 3.78 | 35.41 | none |
| signed-two | 25.2% | 8.5 / 9.5 / 6.5 | 7,180 | 1.00 | 8.57 | 1.52 | 1.95 | 4.73 | timeliness, recovery |
| signed-all | 29.6% | 8.5 / 14.1 / 6.4 | 6,991 | 0.98 | 9.16 | 1.58 | 2.45 | 2.42 | timeliness, recovery |
| spread | 22.9% | 8.6 / 7.1 / 6.5 | 7,464 | 0.92 | 8.54 | 1.36 | 1.46 | 2.44 | none |
| no-mask | 22.9% | 8.6 / 7.1 / 6.5 | 7,464 | 0.87 | 7.50 | 1.45 | 1.70 | 4.58 | none |
| witnesses | 17.8% | 8.6 / 7.1 / 1.4 | 7,889 | 0.90 | 7.50 |  |  |  | none |
| big-quorum | 28.9% | 8.3 / 13.1 / 6.4 | 6,708 | 1.22 | 9.92 |  |  |  | timeliness |
| no-leader | 30.9% | 14.8 / 12.8 / 6.6 | 6,282 | 1.35 | 10.88 |  |  |  | timeliness |
| lean-life-sign | 22.7% | 8.6 / 7.1 / 6.3 | 7,511 | 0.87 | 8.54 | 1.45 | 1.42 | 2.76 | none |
| data-as-life-sign | 21.2% | 8.6 / 7.1 / 4.8 | 7,511 | 0.86 | 20.14 | 1.37 | 1.50 | 2.53 | none |
| data-as-life-sign+lean-life-sign | 21.1% | 8.6 / 7.1 / 4.7 | 7,558 | 0.91 | 19.95 | 1.48 | 1.50 | 2.73 | none |
| early-release | 22.9% | 8.6 / 7.1 / 6.5 | 7,606 | 0.98 | 7.53 | 1.39 | 2.07 | 2.98 | none |

| hot-senders | overhead | order / votes / life-signs | capacity | attitude | telemetry | edge | adversary, k | adversary, k and f | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| default | 22.7% | 4.8 / 4.0 / 13.2 | 7,136 | 0.82 | 8.23 | 1.47 | 1.53 | 2.42 | none |
| name-list | 29.4% | 11.1 / 4.2 / 13.1 | 6,500 | 0.87 | 12.51 | 1.50 | 2.43 | 4.74 | timeliness |
| name-bitmap | 24.2% | 6.4 / 4.0 / 13.2 | 7,062 | 0.82 | 15.73 | 1.83 | 1.31 | 1.99 | timeliness |
| no-hold | 22.7% | 4.8 / 4.0 / 13.2 | 7,361 | 0.99 | 8.38 | 3.18 | 2.27 | 4.00 | timeliness |
| hold-in-trouble | 22.7% | 4.8 / 4.0 / 13.2 | 7,361 | 0.99 | 8.38 | 1.46 | 2.13 | 2.52 | none |
| signed-two | 23.5% | 4.8 / 5.3 / 12.6 | 7,136 | 0.85 | 8.31 | 1.50 | 1.42 | 3.40 | timeliness |
| signed-all | 25.8% | 4.9 / 7.9 / 12.3 | 6,987 | 0.85 | 8.27 | 1.51 | 1.40 | 3.55 | timeliness |
| spread | 22.7% | 4.8 / 4.0 / 13.2 | 7,136 | 0.82 | 8.23 | 1.49 | 1.79 | 2.28 | none |
| no-mask | 22.7% | 4.8 / 4.0 / 13.2 | 7,174 | 0.81 | 8.25 | 1.48 | 1.37 | 2.07 | timeliness |
| witnesses | 19.0% | 4.8 / 4.0 / 9.4 | 7,548 | 0.81 | 8.17 |  |  |  | none |
| big-quorum | 26.7% | 4.9 / 7.7 / 13.0 | 6,837 | 0.91 | 8.37 |  |  |  | none |
| no-leader | 31.0% | 9.4 / 7.7 / 12.7 | 6,426 | 1.01 | 10.86 |  |  |  | none |
| lean-life-sign | 22.4% | 4.8 / 4.0 / 12.9 | 7,211 | 0.81 | 8.21 | 1.48 | 1.52 | 2.04 | none |
| data-as-life-sign | 22.5% | 4.9 / 4.0 / 12.9 | 7,211 | 0.82 | 9.83 | 1.47 | 2.25 | 2.15 | none |
| data-as-life-sign+lean-life-sign | 22.2% | 4.9 / 4.0 / 12.7 | 7,211 | 0.82 | 8.23 | 1.48 | 1.52 | 3.35 | none |
| early-release | 22.7% | 4.8 / 4.0 / 13.2 | 7,249 | 0.82 | 8.19 | 1.49 | 1.36 | 2.09 | none |

## Naming a batch: we kept the arithmetic code

`name-list` spends a byte on each message. An accept then holds five names, so the rest go in `part` frames: 4.5 to 6.7
points more overhead, and 470 to 710 messages/s less. `name-bitmap` gives the first stream in a byte, then a bit for each
stream after it, with repeats in unary. It is closer, at 1.5 to 1.8 points more. But a frame spans at most 57 streams,
so slow messages wait for a part: telemetry takes twice as long, and deadlines were missed under faults on all three
vehicles. Both patches handle at most 256 nodes and streams.

## Hold-back: we kept it for every urgent round

Hold-back costs no load, only idle time, which is worth 225 to 570 messages/s. Without it (`no-hold`) a slow frame slips
in before every reply. That adds about 0.2 ms without faults, and at the edge it takes attitude to 2.4 to 3.2 ms.

`hold-in-trouble` holds back from a round's first error, repair or promise. It was better than we expected: all of the
capacity, and most of the gain at the edge. It is the simplest way to 7,500 messages/s on Kestrel-9. We turned it down
because attitude without faults becomes 0.92 ms there and 1.13 ms on `loop-rates`, against a goal of 0.75 and a limit
of 1.0. The 35 ms that the adversary found with it was not traced.

## Votes: we kept merged echoes

A signed vote needs two data bytes, since identifiers are short. With two fixed signers (`signed-two`) overhead rises
by 0.8 to 2.3 points, and the death of a signer costs a silence. With all four (`signed-all`)
a dead follower costs nothing, but overhead rises by 3.1 to 6.7 points. Merged echoes hide a dead follower too, at less
than the price of the first. Both patches broke promises at the edge on the two fuller vehicles.

## The second bus: we kept mirroring

`spread` sends each slow message on one bus, and on both when it is resent or a bus fails. With one bus dead it is the
default. With both alive it is much lighter. The last three columns cut one node's link to bus b.

| kestrel-9 | load, two buses | capacity | attitude | load, one link cut | attitude | broken |
| --- | --- | --- | --- | --- | --- | --- |
| default | 82.7% | 7,350 | 0.73 | 82.7% | 0.73 | none |
| spread | 57.2% | 9,300 | 0.73 | 82.2% | 7.25 | timeliness, membership |

| loop-rates | load, two buses | capacity | attitude | load, one link cut | attitude | broken |
| --- | --- | --- | --- | --- | --- | --- |
| default | 88.6% | 7,416 | 0.88 | 88.6% | 0.93 | none |
| spread | 59.1% | 10,252 | 0.80 | 78.3% | 1.14 | timeliness, membership, recovery |

| hot-senders | load, two buses | capacity | attitude | load, one link cut | attitude | broken |
| --- | --- | --- | --- | --- | --- | --- |
| default | 88.3% | 7,136 | 0.82 | 88.3% | 0.81 | none |
| spread | 64.0% | 9,755 | 0.81 | 88.0% | 1.19 | timeliness, membership, recovery |

On Kestrel-9, 9,300 is only where the vehicle file is refused for filling one bus. The extra capacity cannot be used
anyway, because either bus must carry everything alone. And one cut link, which mirroring does not notice, makes that
node ask for half of all slow messages, and promises break. Senders would have to learn of the cut and mirror again; the
patch does not do that.

## The payload mask: we kept it

With random payloads `no-mask` makes no difference. With zeros the mask saves over 5 points, for one XOR:

| kestrel-9 | data, all zeros | bus load | capacity | attitude |
| --- | --- | --- | --- | --- |
| default | 64.9% | 82.7% | 7,387 | 0.73 |
| no-mask | 70.7% | 88.5% | 6,750 | 0.77 |

| loop-rates | data, all zeros | bus load | capacity | attitude |
| --- | --- | --- | --- | --- |
| default | 65.3% | 88.6% | 7,464 | 0.87 |
| no-mask | 70.5% | 93.7% | 6,991 | 0.91 |

| hot-senders | data, all zeros | bus load | capacity | attitude |
| --- | --- | --- | --- | --- |
| default | 65.3% | 88.4% | 7,174 | 0.82 |
| no-mask | 70.8% | 93.8% | 6,650 | 0.87 |

## Rotating witnesses: the best figures, and unsafe as built

In `witnesses` the quietest nodes take turns to send the echoes, after checking the round as a computer would. The
round's number says whose turn it is, so the frame is unchanged and counts as that node's life-sign. As many nodes take
part as can each have a turn in one life-sign period. It saves 3.4 to 5.1 points and meets both goals on Kestrel-9.

It is a fault-free prototype, and it leaves out everything that would make those votes count:

- An election still asks only computers, so a new leader can miss a round that the old one and two witnesses committed.
- Witnesses make no promises, keep no quarantine after a restart, and answer no requests for repair.
- The rota ignores the view, so a dead witness would stall its turns for ever.

The first is the hard one. An election would have to hear from a witness of the open round. If the leader and both
witnesses die, nobody can say whether it committed, although only one computer has failed. The default survives any
number of failures among the other nodes, and we would not give that up.

## No leader: too dear before any fault

With f = 2 this needs seven computers, so the script promotes two nodes, and five votes: the proposal and four merged
echoes. `big-quorum` is that alone, and so is the floor for any such design: 4 to 6 points more, and `loop-rates` no
longer meets its deadlines. In `no-leader` every computer also proposes each urgent round. Software cannot withdraw a
losing proposal within the intermission, so a second accept goes out before the echoes, for 8 to 9 points in all.

Both are fault-free prototypes. The first computer always wins arbitration, receivers ignore the other proposals, and
only it starts rounds for slow messages. There is no recovery from a split vote. So we did not measure what the design
is for, which is to survive a dead proposer without an election.

## Our own ideas

Life-signs are the largest part of Kestrel-9's overhead, so two of the three go after them.

- **`lean-life-sign`** sends a remote frame with length code 5, which avoids the stuff bit that a length of 0 forces. It
  saves 0.2 to 0.3 points and costs nothing.
- **`data-as-life-sign`** has a quiet node keep a telemetry or bulk message until just before its life-sign is due. If the
  message is delayed the life-sign still goes, so removal is no slower. With the first patch, Kestrel-9 has 16.1% overhead
  and carries 7,538 messages/s. Worst telemetry goes from 6 to 22 ms of its 50, and the analysis would have to add that
  wait. In a campaign of 1,000 seeds the pair failed 65 runs and the default 61, none on agreement, order or durability.
  - We had guessed 2.9 points from the nodes' mean rates, and got 1.2. Many quiet nodes send in bursts, and only one
    message of a burst can wait.
  - Sending a fifth, an eighth or a sixteenth of a period early made under 0.1 point of difference on Kestrel-9.
  - The first version let bulk wait 60 ms. That saved 0.1 point more on Kestrel-9, but at the edge on `loop-rates` a bulk
    message took 192 ms and was flagged late. The wait is now one life-sign period at most.
- **`early-release`** ends hold-back at the last echo but one, so slow frames follow the last with no idle gap. It gains 110
  to 150 messages/s, and reaches 7,538 on Kestrel-9. If the last echo never comes, the recovery runs without hold-back,
  which is when it matters most.

## A bug that the comparison found

At first the adversary gave 2.92 ms for most variants, with two omissions and no crash. The cause was the same in the
default: at a cold start a follower polled 46 nodes just as the first round committed, and their replies ignored
hold-back for over 2 ms. `no-first-poll` polls nobody before that round. It took the short search on Kestrel-9 from 2.92
and 4.37 ms to 1.30 and 1.94, and every figure above has it applied.
