# Rulings on the changed tests and checks of 0.8.0

A second reader, which is a model and wrote none of the changes, compared each changed test and check with 0.7.0's.
It asked whether the new one is as strict, or whether [the promises](../docs/promises.md) themselves grant the change. Nothing else excuses a breach.
[changed-tests](changed-tests.md) has the rulings on earlier releases.

## The gateways' checker

The new checker judges a pair from end to end, and its author listed six ways in which it is gentler. The diff showed more.
The reader doctored true histories, and gave them to the checker. The first version passed them. The fifth and the last row were found by reading.

| what passed | listed | ruling | now |
| --- | --- | --- | --- |
| A made-up frame, once 1,024 commands had gone before it | no | Refused. 0.7.0 caught it. | Caught |
| A command that is told `dropped`, though its device kept the frame | no | Refused. A dropped command was never acknowledged. An outside check then found the gateway doing just that. | Caught |
| A loss or a double after one crash in mid-frame, whose error frame counted as a second fault | no | Refused. One crash may lose or double nothing. | Caught |
| Readings that are all submitted 400 ms late, with no fault | no | Refused. 0.7.0 caught it. | Caught |
| A drop with no fault, on a segment that was busy for half of the timeout | no | Refused. Without faults all are `written`. | Idle time counts, unless a licence may outlast the timeout. |
| A gap of 500 frames, with none lost | yes | Refused. A false gap is a wrong answer. | Caught, if it counts over twice the loss and there was no fault |
| A history of 0.7.0 with a double, or with no command written at all | yes | Refused. A run's folder kept its stored findings, but its history passed. | Caught |
| A pair that never hands over after a lost link, and says `dropped` | yes | Refused. | Caught |

| what is still gentler | ruling |
| --- | --- |
| No rule says which gateway works. `reading-from-standby` is gone. | Granted. No promise names a gateway, and a double is caught. |
| No rule says how fast a hand-over is. | Granted. A test holds it to two removal times. |
| Equal frames without a `counter` need no gap. | Granted in so many words. |
| After two faults, a command that is told `uncertain` may be lost or doubled. | Granted in so many words. |
| Any fault in the 200 ms before a command excuses `uncertain`. A segment that is busy for half of the timeout excuses `dropped` after a fault. | Granted. All need be `written` only without faults. |
| No rule says that a babbling device's newest frame is the one passed on. | Granted, as long as the gap counts the others. |

## The gateways' tests

The author's list of changed tests matches the diff.

| change | ruling and why |
| --- | --- |
| Faults moved by 2 to 3 ms, or to the new time of a hand-over | As strict. A command now waits for its licence, and the faults follow it. |
| Tests of two faults demand "never twice" only of `if_uncertain = "drop"` | Granted. They also demand that `"write"` loses none, and tells of each double. |
| A frame that only the standby heard in a short cut is told as a gap, and not delivered | Granted by the promise of `on_gap`. It was an expected failure. |
| A stalled standby has `rx_queue = 80` | As strict in what it asserts. The old stall now excludes the standby, which is a cost of the reports. |
| A slow hand-over must come before 135 ms, and no longer after it | As strict, with the new test of a long hand-over. |
| Splits around a leave allow one `uncertain` | Granted. The test is new, and still demands that each command is written once. |
| Doctored histories fail under other names, and expected failures now pass | As strict, or stricter. |

## The veto

[The rule](assents.md) that only the assents of a majority end a dispute was merged after this reading. The reader looked in it for a dispute that never ends, and for wrong bytes after one misreading and one more fault.
The table is about that rule and its tests.

**The probes from before that rule excused too much.** `is_known_to_fail` passed every wrong delivery after five kinds of second fault: a minority's split, an outage, a reader's bus-off, a reader's early cut and a babble.
None of those needs the sender's assent, and those excuses are gone.

| finding | ruling | now |
| --- | --- | --- |
| An 80 µs split let each computer's assent pass on one side only. None was sent again, so nothing was delivered for 390 ms and the group restarted. 0.7.0 passed. | Refused. | Cured: a computer assents again after a later round. All 24 aimed splits pass, of which 4 had failed. |
| With up to three computers or slow software, one flip in the objection gets wrong bytes delivered, as in 0.7.0. The objection is sent again at once, but the readers' timer has run out. | Refused. A timer decides, and the cure needs no sender's assent: an error could start the wait again. | Cured, for up to k errors in a row |
| The probes excused a run in which no objection was sent in time. | Refused. | With the new rule they excuse only a reader that was cut off while one passed. |
| The probes excuse any earlier fault of the sender, even if its veto then reached the reader. | Refused. | Cured |
| The probes aim nothing but a reader's cut at the objection or before it. | A gap, which hid the second row. | Ten kinds of fault are now aimed at both. A jammed objection is counted apart. |
| The mended split's sweep skips a frame that is read as one of a computer that has stood. 2 of 208 were delivered without that. | Refused. That computer is alive, so this should be an expected failure. | Cured by [read-backs](read-backs.md). The sweep skips none. |
| The brief split through the middle asks for an exclusion in over 40 of 60 runs, and not in each. | As strict. The old test stopped at its first breach, and 11 runs part no logs on 0.7.0 either. | |
| A mutant of the waiver's wait is deleted, three are re-aimed and four are new. | As strict by reading. They were not run. | |

## The rest

| change | ruling and why |
| --- | --- |
| `tests/known_failures.toml` | Three lines are removed, one of them perhaps cured by chance. No figure has risen, and no seed has changed. |
| `swaps-new-disk-flaps-slowly` is `over_ceiling`: an absence of 317 ms, for 283 | **A raised ceiling.** It is the price of kept data, for which the mark exists. Its 36 refusals are gone. |
| `swaps-beside-full-disks-and-a-power-cycle` was to be `over_ceiling`: an accept after 253.2 ms, for 251.5 | Refused, since that kept no data. The mark is gone. Variants gave 247 to 262 ms, so it may be under its ceiling by chance. |
| The refill's unit tests follow `Alarm`, and unfinished pages are aimed by frames and not by time | As strict. |
| A holder's crash is aimed by frames and not by time | **Refused.** The old input, a crash at 429.18 ms, has a new sender only after 16.4 ms. It was put back beside the new one, and passes with the refill in chunks. |
| A campaign fails for a trigger that never fires only if that is so in every run | New, and so no gentler. The verdict counts such runs. A single `run` fails, as promised. |
| Swaps through one slow mailbox are a new expected failure | It stands, with its arithmetic. |
| The checkers, the adversary and the proof's watch ignore faults of the cross-link | Granted: those never leave the bound, and excuse nothing. The link's refill time is a further check. |
| The campaigns' generators | They draw what they drew. Link faults and provocations are additions. |
| The adversary's opening leaves the gateways' reports out of its pile-up | No gentler. No workload releases those. |
| The pool's tests of the watch on lookups are deleted | **Gentler, with the watch itself.** A missing file that changes no compared run now passes, and the manual says so. The new tests cover campaigns and fleets. |
| Other tests of the pool play their trick after the rehearsal, and counting programs use absolute paths | As strict. |
| The test of addresses leaves out a C++ callback's locals | Refused. The first form is restored, and [the fault is cured](a-programs-addresses.md). |

## A removal after brief crosswise cuts

A computer paused, and 11 ms later the buses were crosswise for 10 ms. The 46 nodes that stayed installed the view without it after 13 ms.
A sensor on the other cable lost its membership, and so never did. The checker blames that sensor's view at the instant that the cuts end.

**The checker is wrong.** In crosswise cuts any node may lose its membership as if cut off, and for 20 ms after a cut its deliveries have no deadline. A view is a delivery.
A fix may excuse only a node that has delivered nothing on time since those cuts, and only for those 20 ms. To excuse every node would hide a slow removal.

That is now built. A message of any class, delivered on time after the cuts have ended, ends a node's excuse. That is stricter than the grace after a cut, which only a new message of the most urgent class ends.
As first built it still excused the whole group, if that delivered nothing. The second reading, below, found that.

## Changed after that reading

| test | change | why |
| --- | --- | --- |
| `campaign.seed-140` | Marked `over_ceiling`: its slowest accept takes 410 ms, against a ceiling of 272. | A regression, first seen after the refill's claims were merged. It is not traced, and no kept data is known to pay for it. Refused, and **open**. |
| `test_a_wider_protect_does_not_reach_back…` | Two disks are replaced in turn, in place of one. | It needs excused refusals, and one swap no longer causes any. Its assertions are the same. |
| `test_a_sensor_fits_its_memory` | The budget for flash rose from 72,600 to 73,600 bytes. | The log's fixes take it to 73,135. |

## The second reading

Another model, which also wrote none of the changes, read the tests and checks that changed after c0aa38af. "Before" below means that commit.

### The checker, its labels and the gateways

The reader doctored true histories, or flew small vehicles, and gave them to the builds from before and after.

| finding | ruling | now |
| --- | --- | --- |
| After a crosswise cut of 3 ms, every node installs a view 38.5 ms after a crash. Nobody loses its membership, and the checker passes that. | Refused. The promises let a node fall out, and give the group no more time. | Caught. A node is excused only if most computers have the view, and for 20 ms. |
| After a full receive queue, every stream is told the controller's whole count. One that lost none of its 4 frames is told of 70. It was 1 before. | Refused. A false gap is a wrong answer. | It is told of none, and others of 3 for 2 and of 70 for 68. It is still an estimate, and a known issue. |
| A loss inside the limits is labelled as one that no design could prevent, if two disks are swapped 3 s later without harm. | Refused. A loss is dated at the run's end, so the label could not tell which came first. | That label is gone. |
| Accepts that are late only for syncs of 60 ms are labelled `vehicle-does-not-fit`. With 5 ms the vehicle passes. | Refused. | Late accepts no longer get it. |
| The last 160 bit times before a fate is told do not count as idle. | Granted. A frame may be on the cable, and no promise gives that time. Writes that were put off by 1.4 to 2.4 ms got the same verdicts as before. | |
| The end of a segment's run ends a command's timeout. | Granted. A run goes on for 1 s at most. On an idle segment, a false `dropped` is still caught if the command came 0.3 ms before that end. It passes if the command came after it. | |

The other labels were only read. Each needs its mechanism at the time of the breach, but a second cause at that time would get the label too.

### The two slow starts

Both `slow-start` runs are now marked as losing 45 messages, past a stated limit. That limit is one of the four: at most f disks are lost or old at once.
Of seeds 1 to 30, 19 lose data both before and after, and all of those are past the limit. **The marks are granted.**

They were refused as the only test, since nothing then held that input to the promise. More seeds showed that it breaks the promise, and did before.

| `slow-start-of-a-short-refill`, seeds 1 to 120 | lose data | inside the limits |
| --- | --- | --- |
| Before | 87 | 7 |
| With assents | 95 | 4 |
| With the refill in chunks, as it was then | 89 | 7 |

That is now the known issue `short-refill-starts-late`, with an expected failure over those seeds. After 30 seeds the reader had blamed the chunks for it, wrongly.

### What the assents cost

No promise grants any row here. The marks report these failures, and excuse none.

| change | ruling | now |
| --- | --- | --- |
| The guarded babbler's test also expects missed deadlines. | Refused. Within the bound, 5 of 20 seeds fail, for 1. The test stopped at the first, which hid refusals on seed 14 and an attitude message of 2.94 ms on seed 16. | It flies all 20, names the refusals and allows 5. The fault is **open**. |
| Brief cuts with slow software are an expected failure. | Refused. Within the bound, 4 of 8 seeds fail, for none. | **Open** |
| `flickering-buses` is an expected failure. | Refused. No promise excuses that restart. Its author counts 19 to 23 in 90 seeds, for 12. | The stored seed now passes, and no cure is known. **Open** |
| Two `over_ceiling` marks rose: from 483 breaches to 550, and from 2,381 µs to 2,506. | Refused. | **Open** |
| The ceiling of `swaps-new-disk-flaps-slowly` itself rose from 283 ms to 327. | Refused. A ceiling is never raised. | It is 283 again, and the stored seed now keeps it. Other seeds still rejoin late. |
| New lines for `stale-commit-spoils-a-hold-back`, `swaps-last-holder-flaps`, `flickering-links`, `stalled-leaders`, seed 124 and the aimed `questions-starve-the-refill` | Refused. [Their author's counts](assents.md#what-the-merge-found) suggest chance, and were not repeated. | **Open** |
| A sensor's budget for flash rose from 73,600 to 74,400 bytes. | Gentler. No promise sets it. | It stands. |
| `crosswise-links` need no longer reach a mismatch. | Gentler in what it covers. Every promise is still checked, and other runs reach that path. | It stands. |
| The probes' default fell from 60 disputes to 40, which was not listed. | Refused. | It is 60 again. |
| The probes excuse an objection that is lost to an outage, a long burst or an unguarded babbler. | No gentler than before. Agreement grants none of it, so it is a miss. | A burst excuses nothing now, and a babbler only its first frame. The rest is **open**. |

### The rest of that reading

| change | ruling and why |
| --- | --- |
| The test of addresses | Its first form is back, byte for byte. |
| A state failure's text, the meter's path, the new frame `hold`, and the index of bugs | As strict. |
| The share of a run that was flown leaves out every stretch without a quorum. | Stricter. |
| The campaigns' generators | By reading, they draw what they drew. Aimed faults are an addition. |
| Re-aimed mutants | As strict by reading. They were not run. |
| Merged later: the checker's rules for a stream's last message | Stricter. They compare positions and not contents, and the last check skips a run that began before 0.8.0. |
| Merged later: the tests of the refill in chunks | As strict, or gone with their mechanisms. One crash moves by 100 ms, since a restart with a blank disk now takes up to 141 ms, for 35. That keeps the promise, and is a cost. |

## The third reading

A further model, which wrote none of the changes, read the tests, the checker and the core as they changed after 170e6c40. "Before" below means that commit.

### The checker

| change or finding | ruling | now |
| --- | --- | --- |
| A gateway's refusal excuses `gap-not-due`. Its own test loses 227 readings and tells of about twice as many, since both gateways count them. | Refused. A false gap is a wrong answer. | Judged as before. The double count is a known issue. |
| A refusal excuses a reading that is held, or lost and told in a gap. | Granted. Timeliness blames the refusal, and an untold loss is still caught. | |
| A reading may be held during a leave. | Granted. One that was doctored to come 20 ms late after the leave is still caught. | |
| A write passes on to a later, equal command. A gateway's membership ends at the view without it. | Granted. The counts of writes are judged as before, and only a surviving gateway owes a gap. | |
| With `patience_ms`, one doubt excused every input that a state lacked, for ever. | Refused. A replica may go on only without what it has waited for. | It excuses from its position on, and after such a wait. |
| A replica could load an image at a mark where none was saved, or other bytes at the oldest mark. | Refused. | Caught |
| A joiner is timed only while its state's class is owed its deadline. States are compared only at checkpoints. | Gentler than the promise. The manual says the first. | It stands. |
| A stream's last message is owed under a retention limit, unless a release before 0.8.0 accepted it. | Stricter. A run of 0.7.0 that had dropped one still checks and resumes, with and without `--keep`. | |
| A refill's time counts the last messages. | Granted. A whole disk holds every retained, accepted entry. | |
| A resume's verdict skips segments that are unchanged since a clean verdict. | Granted, since `kestrel check` reads them all. It would miss damage that leaves a file's size and times alone. | |

### The tests

| change | ruling and why |
| --- | --- |
| The brief split asks for an exclusion in over 40 of 60 runs. | Granted again. The same 11 runs exclude nobody on 0.7.0 and before, and each run is now held to Membership. |
| `lists-starve-the-refill-of-six` was marked as losing 17 messages inside the limits. | Refused, as a regression. It is cured, and the mark is gone. |
| New marks for `disowner-has-missed-frames`, `dead-era` and seed 10 of `slow-eras` | Granted as chance, by their authors' counts. |
| A new mark for `swaps-flickering-buses` | Granted as chance. Of 100 other seeds, 17 restart needlessly before and 15 after. |
| New marks for three seeds of `stalled-leaders`, of which one is left | Refused, and **open**. Its author counts 4 in 60 seeds, for 1. Another 36 seeds gave none on either build, so neither chance nor a regression is shown. |
| Three tests that read-backs took past their limits are expected failures: attitude of 3,001 µs for 2,506 in `swaps-new-disk-keeps-losing-its-links`, 33,824 bytes of RAM for 33,792, and 10,535 instructions for 10,500. | Regressions, and **open**. Each keeps its old limit, and fails if it gets worse. No promise grants the first. |
| A sensor's budget for flash rose from 74,400 to 76,000 bytes. | Gentler. No promise sets it, and it pays for read-backs. It stands. |
| The probes took a split to last while its sides were out of step, which excused one wrong delivery. | Granted only if that counted as not cured. Its author then removed the excuse. |
| The probes' other excuses, and their three named failures | Stricter. |
| Faults are moved in `test_replicas`, `test_refill`, `test_clocks_in_a_refill`, `test_paced_swaps`, `test_cross_link_fetches` and `stock-babble-puts-off-a-restart`. | Granted. Each needs a state that the old instant no longer reaches, and asserts the same of it. The first shows a cost: after a power cycle with a blank disk, the group restarts later. |
| The tests of pages, sections and second vetoes go with their mechanisms. A report's long runs no longer have a least precision. | Granted. Chunks and read-backs have their own tests, and reports only steer. |
| Mutants follow their statements to new files. | As strict by reading. The reader did not run them. |
| The campaigns' generators and the adversary's moves | Unchanged. |

### What other seeds showed

A stored run has one seed, so it can pass while its input fails more often. The reader flew the corpus's 63 inputs on durability with seeds 101 to 115, and then the doubtful ones with more.
These are the runs that lose accepted messages inside the limits.

| input | seeds | before | chunks, 21812ee9 | after their cures, 9d316804 |
| --- | --- | --- | --- | --- |
| All 63 | 101 to 115 | 0 | 10 | 1 |
| `lists-starve-the-refill-of-six` | 101 to 115 | 0 | 6 | 0, and none of 201 to 260 |
| `slow-start-of-a-short-refill` | 201 to 400 | 17 | 16 | 4 |
| `cuts-starve-the-refill-on-can-fd` | 201 to 400 | 2 | 7 | 7 |
| The same | 401 to 1,200 | 7 | not flown | **43** |

**The last is a regression that loses data, and its stored seed passes.** Seeds 421, 450 and 455 show it. It is now an expected failure, and **open**.
In the first row, runs with a late rejoin also rose from 15 to 22, and those that lose data past a limit fell from 83 to 69.

### The core

The reader looked for a lost message, wrong bytes, two confirmed logs and a falsely final fetch, mostly by reading. It found no part that reads the simulator's truth.
It passed the read-backs as sound, and fresh probes then found wrong bytes that both builds deliver: see the known issue `veto-of-a-living-sender-fails`.

| finding | now |
| --- | --- |
| Below a retention limit, an entry whose place all had closed hid its stream's last message. `fetch_latest` then left that stream out, and was final. | Cured before the merge, with a test |
| After a lost vouch, the wait for an objection grows only as far as the deadlines allow. That puts time before right bytes. | A miss, which [the manual](../docs/corruption.md#the-senders-veto) lists |
| The short refill's cure is made of special cases: a *sprint* of at most 400 entries, which seven other lines ask about, three head starts and a debt for steering. | It stands. The next change there should replace the mechanism. |
| When every disk lacks something, `fetch_latest` waits for 32 surveys, and may then still give a stale answer. | It says that the answer is provisional. |

### The architecture page

From the page and the headers, the reader said where five changes belong, and then checked the code. It had read the refill's code before, and so judged the fifth by the page alone.

| change | right? | what misled it |
| --- | --- | --- |
| A new control frame of the computers | Partly | Not all follows from the table: `speaker_of`, `stop_vouching` and the analysis need a line. |
| A longer wait before a plea, on slow buses | Yes | |
| An adapter that takes frames back but reports no failures | No | `Ability` suggests any mixture, but the planner knows only all or none. |
| Telling the application of a carry | In the core | No row led to the `Listener` or beyond it. `Heard::carries` is also true of a release. |
| Copying the oldest entries first | Partly | The page named one place, and the order is in four. |

The page now says each of those, apart from the release.

## Not read by a second reader

`test_a_computer_that_serves_rejoins_still_writes_its_commands` became an expected failure after the last reading. Its new disk rejoins within 250 ms in three rounds of five, where the test asks for all. The promise on stock adapters is 500 ms.
The refill's head start is the likely cause, but it was not traced. The workload is the same, and the run must still keep every promise.

It then failed by chance, in two runs of six, and was traced. A new life first waits 160 ms for a twin's answer, which 0.7.0 did not, so it had under 60 ms of the 250 in which to rejoin.
The test now waits for each rejoin, and requires all five within 250 ms of their lives' beginnings. It is no longer an expected failure.

`test_a_node_that_stays_bus_off_leaves_deadlines_judged` became one too. It is a regression: the attempts of a node that is out of the view must cost no deadline, and there they cost 24 breaches. A burst now restarts the wait for an objection, which is the likely cause.

A packing of the sender's queue indexed an empty span, which the sanitizers stopped after the core had closed. It was taken out, and went in again once it was mended and the core's unit tests had passed under the sanitizers.
With it Kestrel-9's sensor fits its 33,000 bytes of RAM. One with long messages needs 33,840, which is 48 over its limit and still an expected failure.

## The last reading

A third model, which wrote none of the product, read the tests and checks that changed after 46202223. It read the diffs, and did not measure the authors' rates again.

| change | ruling and why |
| --- | --- |
| Guards against hangs rose from 120 to 600 s to 900 s, and `eventually`'s from 60 s to 300. | Gentler, and refused at first. Paced runs of 600 s that must end early would have passed by running out. Those now last 3,600 s. Granted, since no promise gives these wall times. |
| pytest's guard on a whole test rose from 900 s to 1,800. | Gentler in wall time alone. Granted: it is still under those 3,600 s. |
| A pool's machine is paused from its oldest process down. | As strict. No assertion changed. |
| The checker matches a reading to the oldest equal frame that its gateway can have kept. | As strict. Distinct frames have one match, and each frame still needs a delivery or a gap. |
| The examples keep their states with `Replicated`, and `gdb` breaks at another function. | As strict in what the tests assert. |
| Inputs with wrong bytes moved to `cured_bugs`, and some may now fail other checks beside. | Stricter on wrong bytes, in 40 tries for 1. The other breaches are in tries that had never run. One is a restart of the group in place of wrong bytes, and stays a breach. |
| A computer that serves rejoins: the 250 ms count from a life's beginning, and not from its launch. | Gentler than 0.7.0's by the 160 ms that a node waits for a twin, and stricter than the marked form. Granted: the sum is under the promised 500 ms. |
| Paced swaps: plan 63526 is listed as losing 31 messages. | **Gentler, and the loss is inside the limits.** It loses on 18 of 30 seeds before and 15 after, so it had passed by chance. The mark excuses nothing. |
| Both `slow-start` runs are marked again, for 6 messages. | Gentler. Granted, since they are past a stated limit. 99 of 200 seeds lose before and 103 after, on the first input. The test of that input inside the limits stands. |
| `harsh.stalled-leaders-10` is listed, for a needless `unknown`. | Gentler. It was chance, at 2 of 30 seeds before and 1 after. It passes with the last cures, and the listing is gone. |
| A sensor's flash may be 76,100 bytes, for 76,000. The guard on a submit with musters is 10,560 instructions, for 10,535. | **Raised limits,** for cures of wrong bytes and needless restarts. |
| Marks are gone from the paused twin, the node that stays bus-off, swaps beside splits on CAN FD, a burst on stock adapters, a rejoin with 2,000 streams and a sensor's RAM. A refused reading may not be counted twice. | Stricter. |
| `case.swaps-flickering-buses` is no longer listed. `case.dead-era` left the list and came back, under its old ceiling. | Stricter, and as strict. |

## Still open

- The rows above that are marked open or refused.
- Fresh probes still get wrong bytes past a living sender, after a second fault.
- Even with the new rule, a reader that misses the objection and a carry after a backlog can deliver wrong bytes. Neither is shown to need the sender's assent, so both are misses.
- After a fault, the checker does not notice a gap that is too large.
- No test shows that a timely delivery ends one node's excuse after crosswise cuts.
- A history does not show `on_command` or `on_gap`. The checker works them out from the reports, and only tests with programs see the calls.
- A gateway's missing fate or gap is not judged while deadlines are not promised. On stock adapters it is judged only from the first report.
- The checker sets no time for a state's rebuild, and passes replicas that never come into step.
- It does not judge whether a replay of chosen streams is complete.
