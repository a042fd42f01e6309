# Fewer turns

**Problem.** With a process per node, Kestrel-9 ran `mission.toml` at 1.7 times real time against 3.1 for a65fdfd, and the aim
was twice a65fdfd. It took 44,600 turns a second at cbe0350, against 23,700. Since a [late wake](late-wakes.md) now costs only
a repeat, an `Interest` may guess.

We printed every turn with the frame or timer that caused it, the rule that had asked for it and its commands. We had guessed
that the waste was in the two buses' copies of each frame. It was not: the copies end together and share a batch. Most of it
followed the faults, from rules that stayed wary for too long.

## What was cut

Turns a second on `mission.toml`, by cause. The core changed meanwhile, so the columns are not of one history.

| cause | before | after | rule |
| --- | --- | --- | --- |
| A listener had seen an error, and might ask | 5,300 | under 100 | Until it lacks something, only a round's frames can make it ask. |
| Computers, woken for everything after trouble | 5,000 | 500 | For a round period, not for three quarters of the exclusion time. |
| A listener had lost a frame | 1,700 | 750 | Its digest is compared after a round period too. |
| A computer relayed for a lame node | 1,500 | under 100 | It wakes for that node's frames alone. |
| Computers looked for an error flag after a commit | 1,300 | under 50 | The bus sees the flag, and takes it for trouble. |
| An urgent sender's resend timer | 1,400 | 350 | It waits for the end of the round anyway. |
| A frame was held back on a dead bus | 900 | under 50 | Only usable buses count. |
| Polls | 500 | under 50 | A poll wakes those that it names. |
| Announcements, lists and readings at followers | 550 | 100 | They only inform it. |
| A slow timer fell due in a round | | about 500 fewer | The bus follows rounds, and keeps the wake for the commit. We expected 1,500. |
| Thrift's lists and commits | | 1,700 fewer, and 10,000 in `storm.toml` | A listener objects only when a computer does, and that wakes it. |
| All | 44,600 | 29,300 | `storm.toml` takes 48,500. |

No eager history changed: the fingerprint of 150 seeds was the same before and after. Of 3,700 fresh seeds none differs from
its eager history, and one had a late wake. So did one of 100 relentless seeds. Neither was traced.

## Speed

Neither twice a65fdfd nor its equal was reached. Wall seconds, three alternating runs each on an idle 32-core AMD EPYC machine:

| | a65fdfd | 332e0d2 |
| --- | --- | --- |
| One vehicle for 10 s, one core | 2.89, 2.81, 2.88 | 4.44, 4.17, 4.22 |
| 20 vehicles for 4 s, 4 cores | 6.85, 6.58, 6.92 | 9.62, 9.56, 9.98 |
| 20 paced vehicles for 10 s, 20 cores: the worst one's p99 lag, in ms | 2.5, 7.2, 3.0 | 31.7, 27.8, 36.0 |
| The median one's | 1.8, 1.7, 2.1 | 5.8, 6.3, 6.8 |

On a busy machine, six alternating runs of one vehicle took 5.5 to 7.0 s at cbe0350 (median 6.3), 4.2 to 5.6 s now (4.9) and
3.2 to 4.0 s at a65fdfd (3.4). That includes the gains [in one process](speed-in-one-process.md).

## What failed

| guess | late wakes | why |
| --- | --- | --- |
| An urgent resend always waits for the round | 38 of 200 seeds | Not just after a commit that left it out. Mended. |
| Thrift matters to a listener only after a fault or an error | 4 of 300 | A long frame on one bus looks like a dead bus, and a list can overtake what it names. The alarm replaced it. |
| Every accept and urgent frame opens a round | 7 of 300 | Old ones are repeated in repairs, so rounds are not trusted after an ask, a recall or a promise. |
| A member that has lost nothing ignores snapshots (240 turns) | a unit test | The group can move on by a snapshot alone. Dropped. |
| A computer ignores the refill while a fuller one sends it (200 turns, 3,200 in `storm.toml`) | 19 of 400 | The end of any parcel is also when it sends or abandons its own inventory. Dropped. |

The search also found a late wake that was there before: no `Interest` said when a node holds its data for want of rounds.

## What is left

About 17,000 of the turns give a command.

| option | gain, by count or estimate | why not built |
| --- | --- | --- |
| Computers sleep through the commit that they have offered | 800 | It needs an `Interest` for after a frame that is yet to come. |
| Hand life-signs and releases over in advance | at most 4,000 | The frame depends on the clock, the pool and the hold-back at that instant, so the node would run a copy of itself ahead. |
| Stop offering a round's frames to a stuck bus | 2,800 | They are real commands, so the protocol must change. |
| Put off the load of a frame that cannot win the next arbitration | small | It delays a turn and saves none. |
| Cheaper hand-overs | | [Batons and one futex for all](hand-over.md) were slower already. The switch itself is two thirds of the kernel's time. |
| Huge pages for the program's text, or for its heap | medians of 4.6 and 4.8 s against 4.9 s | Tried by preloading, and within the noise. |
| Processes that share one address space | most of the switch | A killed node could leave the others' heap broken, so it would be no process per node. |

Even with all of these, a65fdfd's 23,700 turns would be about matched, and not halved. With processes, the kernel now takes 40% of
the time, and the program itself 53%.
