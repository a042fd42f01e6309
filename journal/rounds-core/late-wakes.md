# Late wakes

**Problem.** Each stack's `Interest` lists by hand what may make it act ([lazy waking](lazy-waking.md)), so any change to the
protocol can break it. Of 3,000 fresh campaign seeds at 9aa71fe, three gave another history than `--eager`, and so did 335969.

What happened then, in one process or in many: the node worked through its log with the true times, and gave a command that
lay in the past. The engine moved the command to the present and counted it. The node's own history showed it acting on
time, the wire showed it late, and no fault explained the gap. `kestrel run` said nothing and exited 0. A late `left` was not
even counted, and that was the cause of all three fresh seeds.

## Options

Times are for three seconds of Kestrel-9 with `mission.toml`, once each on a busy host.

| option | right by construction? | what it does to speed | verdict |
| --- | --- | --- | --- |
| Mend each `Interest` | No. It had been done some twenty times. | None. | Still worth doing, since a late wake costs a repeat. |
| Always eager | Yes. | In one process 1.02 s against 0.79 s, with 1,743,000 turns against 139,000. At 8 µs a turn, processes would run at a fifth of real time. | It remains as `--eager`. |
| A twin of each stack in the bus says when the real one acts | Only where the twin has the same inputs. It has no user's program, and no resumed or remote disk, so those nodes would be eager. | The eager run in one process, plus the same work again in the nodes. By estimate over twice the target, even with 1,200 turns a second. | Not built. |
| Roll back to a checkpoint | Yes. | None. | Programs and real disks cannot be rolled back. |
| The stack acts only when its `Interest` says, in firmware too | By definition. | None. | A forgotten line would become a protocol bug in flight. |
| Notice, and repeat the run (chosen) | Yes, where a run can be repeated. | None until it happens. | |

## Why it is complete

A sleeping node changes the rest of the run in three ways only: by a command, by leaving, and by the first view. Nodes are eager
until the first view. The other two pass through `Software::act`, which knows from the turn how far the wire has gone. Up to the
first thing that any node missed, the lazy run is the eager run, so that node's log is right and it does miss it there. Every node
gets a turn before the record passes a time, and before it is paused, killed or stopped. So the miss is seen before anything
after it is recorded. None of this depends on the protocol. It does depend on the engine's own rule for putting turns off, which
only `compare_waking` checks.

A repeat is eager for 100 ms from the time of each miss, so that it costs one more lazy run and not an eager one. In memory the
sequencer skips what its observers have had. With a folder everything starts afresh, since a program need not be deterministic.

A paced, resumed or disturbed run cannot be repeated. In one process a paced or resumed run is simply eager. Otherwise the node is made to have been paused, which it really was: it takes
the command and all later events at the end of the turn. The clock moves on only after the handler that missed. Moving it at
the command would date that handler's deliveries late while their flags said on time. This is not the eager history, but it is a
true one. Ending the run with an error was the alternative, and would stop a ground test for a fault of the simulator.

## Evidence

| check | result |
| --- | --- |
| `compare_waking`, 14,000 fresh seeds and 600 relentless ones | None differs, and none had a late wake. |
| The engine patched to forget the `Interest` of the nodes in one wake in 5,000; 200 seeds | 177 had a late wake, and none differs. |
| The same with one wake in 30,000; 1,500 seeds | 709 had a late wake, and none differs. |
| The same on processes: Kestrel-9 for 3 s of `mission.toml` and of `storm.toml` | One and two repeats. History and log equal the eager ones. |
| One wake in 2,000, with pauses in place of repeats; a campaign of 600 seeds | 15 runs failed, against 19 unpatched. None broke Agreement, Order or Durability. |

Two causes were mended as well. With both buses stuck there is no next arbitration, so turns were put off until the next tidy, and
a node that had left was switched off up to 10 ms late. In 335969 a listener's life-sign went between the accept and the commit
that removed it. An earlier fix kept a node awake while its life-sign was overdue, which that life-sign ended. It is now awake while
the open round names it, and the earlier rule is gone. A first test swept the end of the fault and never met the case, since the
node was always resting after its failures.

Fault lines that nodes report (`left`, `plan_refused`) may still come in another order than an omission of the very same instant.

## What this means for speed

An `Interest` may now guess. It must be right in all but about one run in a hundred, or repeats eat the gain, and paced runs get
pauses. So the empty turns, 62% of 46,000 a second, can be cut by measurement and need no proof. That leaves 17,000. To reach
10,000, a node must hand over its timed loads in advance, and the bus must void them when a frame of its `Interest` comes first.
The same check covers that: at its next turn the node compares what it did with what it handed over, and any difference is a
late wake.

## A slip is no pause

Recording a pause was wrong. It excused the node, and in a paced run of 369 s it turned 133 breaches of Timeliness into "All
promises held".

| when the run cannot be repeated | verdict |
| --- | --- |
| Stop the node's software until the end of the turn, with no fault line | Every attitude message in that time is then late, by the simulator's doing alone. |
| End the run with an error | Stops a ground test for what was, in one of the two cases, the abort of an empty mailbox. |
| Keep the software's true times, delay only its commands, and name the slip beside the verdict (chosen) | Changes least. A breach still counts. The history may differ from the replay's, and the text says so. |

With the engine patched to forget a whole `Interest` at one turn in 2,000, and no repeats, 450 of 500 campaign runs failed, against 17
unpatched. Nearly all had removed a correct node or missed a deadline. One had a hole, one an `unknown`, and none broke Agreement or
Durability. So a slip can cause a breach, and only the replay can tell whose it is.

We had guessed that long runs slip because a clock or a counter wraps. Neither case had to do with time. In both, the engine
took its own picture of a node for the node's.

| slip | cause | fix |
| --- | --- | --- |
| A listener aborted a mailbox at an urgent frame. | It had two equal life-signs loaded, and took the wrong one for sent. It believed that a mailbox was full, and the engine asked the wire. | An `Interest` says what the stack believes, and either view is enough to wake it. |
| A listener asked for a list, 200 ms after a stall. | It held the same bytes from before the stall, as ordered, and took the new list for a repeat. The digest that ends its alertness left out what is ordered. | The digest takes in whatever no round's hash has vouched for. It costs 1% more turns on `mission.toml`. |

One of 1,400 campaign seeds then showed a computer, after its own babble, load a frame while the engine took it to be holding back.
Computers' timers no longer wait for a round's end, which costs 0.05% more turns.

A listener now sleeps only while it waits to send nothing but data and life-signs, so a kind of frame that the core gains keeps it
awake unasked. The same rule for timers lost: all but two of the 19 run routinely, and leaving out two more made eight times the turns.
A new reaction to a routine frame, from a node that is calm, must still be declared.
Only running the handler can show that there is none, and that is the eager run.

Seeds 7200396 and 9205272 had one cause. After more than k of its own frames have failed on a bus, a node greets at the next frame
there, of whatever kind, if it is no longer sure of the plan. Its `Interest` now includes that bus. Both runs had been repeated, and
had the eager history.

| seed | cause | the `Interest` now |
| --- | --- | --- |
| 18001008 | A computer that was behind repeated an old commit. When its number came round, listeners did not hold back for that round. | A node that holds a commit for a coming round stays awake. |
| 18126182 | Under a bid, an error counts towards the round's end although a vote has followed it, so the next vote prompted an ask. | It includes votes while a bid is open and the node may ask. |
| 18213289 | A vote showed a listener that its ask was lost, and it asked again. | It includes votes while an ask is out. |

All but the last have a run in `tests/regressions`. In 20,700 fresh seeds six had a late wake, and no history differed from the eager one.
Two remained, in guesses that save many turns. At ebda0ab, 18220129 no longer has one, but its guess stands: that a listener objects
to thrift only when the computers do. The other is mended, with the only one that 10,000 fresh seeds showed there.

| seed | cause | the engine now |
| --- | --- | --- |
| 18207224 | An urgent frame just behind a commit repeated what that had ordered, so nobody held back for it. | A frame that starts within a reaction time of a commit opens no round. |
| 22024229 | Another plan's frame had the identifier of a routine kind, and made a listener greet. | A foreign frame wakes every node. |

At dad1792 none of 20,000 fresh seeds differed from its eager history, and four had a late wake.

| seed | cause | the engine now |
| --- | --- | --- |
| 23012799 | A listener took itself for loaded. Its topics then counted only for frames addressed to it, and others' messages no longer are. | They count for every frame. |
| 23014422 | Two computers had the same wrong plan, and answered frames that the bus sorts by the right one. | A node with a wrong plan is eager. |
| 23012788 | An announcement made a listener fetch. | Not mended. To wake for every announcement would cost up to a fifth more turns. |
| 23018208 | A listener objected to thrift before any computer did. | Not mended: it is the guess above. |
