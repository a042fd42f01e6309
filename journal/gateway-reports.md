# Gateways that the log decides

## The problem

A pair [handed over by silence](gateway-claims.md), and each fix added a rule. The checker had a copy of those rules, so it excused what they lost.
`experiments/gateway_oracle.py` compares only the cable with the log. In 2,900 faulty runs of 0.7.0 it found a command written twice in 18, one lost untold in 280, and a reading lost untold in 294.

## The design

Each gateway has a stream of reports. `docs/devices.md` says what they do. These were the choices.

| question | chosen | not chosen |
| --- | --- | --- |
| What does an heir do with a licensed command that it has not heard? | It writes it, and tells `uncertain`. A stream can ask for `drop`. | Always drop, as the first prototype did: 63 of 300 plain crashes then cost a command. |
| Do commands that may be written twice need a licence? | Yes. It confines `uncertain`, and so any double, to the last few milliseconds. The slowest command goes from 0.14 ms to 2.64 ms, and the load from 13.0% to 14.8%, as measured on the prototype. | None, which would keep 0.7.0's speed and make every inherited command `uncertain`. Not built. |
| When is a licence asked for? | As soon as a command is delivered, so the analysis can treat the wait as jitter. | When the command is next, which leaves gaps in a backlog. |
| Does the timeout run during a licence or a takeover? | No, up to a stated limit. | Yes: a timeout of 2 ms then drops commands without any fault. |
| A babbler that stays in the view | The standby *takes* both jobs by a report, which makes open commands `uncertain`, so a report of the babbler's that is still under way changes nothing. `native` hands over by the same report. | Waiting for its removal, as the prototype did. With few commands that took 30 ms to over a second, or never came. |
| Both gateways count the same lost frames | A gap has the sum of its frames' hashes, and the standby drops its own count if the sums agree. A babbling device's gaps are then exact. | Taking the other's count off, which hides frames if each was deaf at another time. Plain sums, which are twice the truth. |
| Equal frames that the reader missed | The standby audits the reader's backlog at one position. | A hand-over at each suspicion, which moves jobs without any fault. |
| Both submit, and every node drops copies | | Not built. It doubles the readings' load, and needs a stamp in each. |
| How does the checker know that fates are due? | By the plan's identifiers in the record, a mark in a history, or on stock adapters a report at each join. | A report at every start. Two old tests showed that users would meet it in runs that have only readings. |

## Measured

`experiments/gateway_duel.py OLD NEW --bytes 8 --seed 900000 --seeds 1000`. Cells count runs. NEW is the first version that was merged.

| faults | build | command doubled untold | doubled, and told | command lost untold | command not written | reading lost untold |
| --- | --- | --- | --- | --- | --- | --- |
| A lost link as a gateway fails | 0.7.0 | 18 | 0 | 72 | 72 | 64 |
| | reports | 0 | 14 | 0 | 64 | 0 |
| Two to five at once | 0.7.0 | 5 | 0 | 212 | 212 | 84 |
| | reports | 0 | 3 | 0 | 248 | 0 |

More commands went unwritten than before: 661 against 364, and 2,001 against 1,694. A writer that had lost its segment yielded to a gateway that had just rejoined, and did not hold its commands.
It now keeps the job until a command that both hold is about to run out of time. With that and the fixes below, these are the commands that were not written, on 700 fresh seeds from 1300000, and in brackets the runs:

| faults | 0.7.0 | first version | now |
| --- | --- | --- | --- |
| A lost link as a gateway fails | 201 (47) | 367 (54) | 59 (14) |
| Two to five at once | 837 (136) | 1,031 (164) | 850 (148) |

The second row is still a little worse. Most such runs differ by a command or two, around a power cycle or a leave. We take that for the wait for a licence, and have not traced each.
0.7.0 told of none of its losses, and doubled a command untold in 22 of those runs.

In 3,300 fresh runs the oracle found no silent loss and no untold double, and the checker no breach of its rules for gateways. They were 700 each of `wild`, `aimed` and `spaced` from seed 1300000,
and 300 each of `crash`, `ending`, `wild` and `leave` from 1310000, where three commands in ten had `if_uncertain = "drop"`. No crash alone lost or doubled a command with `"write"`.

## A run's end, overruns and slow reports

| fault | cause | cure |
| --- | --- | --- |
| A run's last readings were lost untold, in about 30 of 300 runs of `--modes ending`. | The last call skipped to the newest frame only if the gateway was not gaining on its backlog. | It always skips. That left 2 of 300, since the gaps of three streams did not fit in the last 250 ms at the reports' rate. So a gateway now learns when its last call will be, and gives up what cannot go by then as soon as the devices stop. None is left. |
| A babble behind a full queue was counted short. | The count was an estimate from the device's pace. | The controller's own count, which Linux has. Every stream is given the whole count if the streams' paces cannot explain it. |
| A writer wrote nothing for 60 ms after its link was back. | It had decided to yield, and had to tell three fates first, at one report in 36 ms. | The yield goes in the first report, and the heir finds the other fates itself. A writer that cannot report goes on trying. |

At first every stream was always given the whole count. A second reader (a model) refused that as a false gap. It paused a gateway with `rx_queue = 8` for 150 ms, beside streams with periods of 2, 50 and 400 ms.

| rule | gap of the 50 ms stream, which lost 2 | of the 400 ms stream, which lost none | a babble behind the full queue |
| --- | --- | --- | --- |
| the pace, over the time for which the queue was full | 4 | 1 | counted short |
| the whole count | 70 | 70 | counted |
| the pace since the stream's own last frame, or the whole count if the paces cannot explain it (chosen) | 3 | 0 | counted, once it exceeds what the paces leave unused |

The pace is `min_gap_ms`, by default nine tenths of the period. By the period, a device that runs early would be counted short.
We did not build the pace plus only the excess. A babbler starves the others, so that is short in just the case that matters.
A `counter` cannot make the count exact, since it need only differ from one frame to the next. What cannot be known is the known issue `overrun-gap-is-an-estimate`.
One report for the gaps of all streams would have needed a new kind of report, and would tell a stream of more than twice its loss. It was not built.

Seeds 700003 and 701233 of a campaign on `pair.toml` miss the removal time, and the gateways have no part in that. In both, a second computer fails while the first has just restarted, and the group must restart.
With the segments taken out, the shrunk faults fail on 15 and 1 of 40 seeds, as they do on 0.7.0. That is the known issue `removal-needs-a-returning-computer`.

## What failed on the way

- The prototype took a successful abort to mean that nobody had the frame. A device keeps one whose sender loses its link between the CRC and the acknowledgement. Doubting only the first unacknowledged attempt was not enough on a chattering cable, so now any attempt that gets that far makes its command uncertain.
- A report has one fate. On a segment that flapped every 40 ms the fates fell 1.3 s behind, so a backlog of them is now told as one `uncertain`.
- The audit first left 100 bit times of doubt around its position. A periodic device fell into that every time.
- A standby that dropped retransmissions also dropped a babbler's equal frames, and its sum then never agreed.
- A reader that got its job back submitted within `min_gap_ms` of its own last reading.
- The checker took a joiner's lines in their order, and not the log's. A second reader (a model) then passed eight kinds of doctored history through it. Each now has a test.

## Two old leads

Commands that a split doubled during a leave came from an heir that guessed what lay beyond the cut. A leaver now yields, and says which it has written.
A babbling gateway lost commands because nobody took over while it stayed in the view. On stock adapters a babbler also jams the bus, and commands that it makes late are still dropped, and told.

## What is left

- Equal frames without a `counter` can still be lost untold after two faults: 7 of 3,000 runs of early versions, with a quarter of the streams empty.
- After a takeover in a device's long babble, the standby cannot know the overlap and counts it all again.
- The history has the reports, but not the calls of `on_command` and `on_gap`. Only tests with programs check those.
- A stored vehicle with nearly 2,000 streams and a segment opens, but has no room for the reports and is not run.
