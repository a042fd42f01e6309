# Lazy waking

**Problem.** Waking every node for every event took 508,000 turns a second on Kestrel-9, and a turn in another process
costs 3.5 µs at the least. So a node declares an `Interest`, and sleeps through the rest. A wrong declaration silently
changes the history. The simulator can see it, though: the node then gives a command that lies in the past.

**Fewer turns.** Sorting the first version's 28,500 turns a second by cause showed that about half gave no command.

| step | turns a second | note |
| --- | --- | --- |
| `baseline` | 29,000 | |
| Timers that frames put off, and a fresh look at who may be overdue | 23,400 | Life-sign and stall timers woke nodes only to find that a frame had moved them. |
| The fixes below | 23,600 | |

Turns are also batched: put off for just under the reaction time, then run ahead while both buses are in mid-frame.
A batch then holds three turns on average. We did not try waking
optimistically and rolling back, since applications and disks cannot be rolled back.

**Late wakes that campaigns found.** They were in 52 of 2,500 runs, and are now in 2 of 16,000. Campaigns fail on
any, and `test_seeds_that_once_woke_a_node_too_late` repeats the seeds.

| cause | fix |
| --- | --- |
| A timer that counts only while a mailbox is full fell on the very instant at which the node's frame ended, so the engine saw it as empty. This was most of them; we first blamed paused buses. | Senders count as loaded for that whole instant. |
| An accept overtook its part, so all nodes asked although none had lost a frame. | When one node starts to ask, all are woken within its reaction time. |
| A round named a message that a node had missed longer ago than it stays alert for, or removed that node. | A computer that sees such a round raises the alarm. |
| After an election or an error, a promise or a second accept made a learner ask. | It watches every round frame and timer until the next commit. |
| A node went stale in its sleep. | A countdown that echoes put off. |
| A reply that had run out of time made way for the next only at some later event. | It does so at once. |
| A declared time had passed by the end of a turn that ran ahead, and was dropped. | That now means interest in everything. |
| A node's own frame ended its pause on a bus. | Any frame on a paused bus wakes it. |

The two that remain are a follower's promise 29 bit times late and an `ask` 64 bit times late, both deep in random
fault mixes. Such a run is still checked in full, but its history may differ from that with `--eager`.

## On the new core

All of the above is about the old core. The new one began with a late wake in 20 of 200 campaign runs, 52,700 turns a
second on `mission.toml` against the release's 23,600, and no check of whole histories. `compare_waking` is that check.

| step | turns a second | note |
| --- | --- | --- |
| The new core as it became the default | 52,700 | Under a third gave a command. |
| Kinds of frame in place of bands of identifiers, and listeners wait for the next arbitration | 40,300 | A vote shared its band with commits. |
| Senders wait too, and nobody runs ahead | 37,400 | The wire gives a late load the reload delay that it would have had. |
| A follower sleeps through urgent data until a silence | 35,700 | We expected to save 4,500. Its poll timer woke it in mid-round anyway. |
| A fresh look at the poll and standing timers | 33,700 | |
| The bounded waits of the urgent path, which came meanwhile | 35,900 | |

Two rules replace lists that each new handler had to extend. A computer is awake whenever it has anything to offer. Every
node wakes for every kind of frame but a named few.

| late wake, or different history | fix |
| --- | --- |
| A recall or a debt waited for a resting bus, which any frame frees. | Any frame there wakes a computer. |
| A frame was still on the wire from a mailbox that it had left, or that a flush had emptied. | The node then wakes for its own frames. |
| A turn waited past the failure of an unacknowledged frame. No command counted as late: only `compare_waking` saw it. | The wire is closed only to that frame's acknowledgement slot. |
| A line fell idle with no event. | The wire stops at idle edges. |
| A follower waited for silence on a line that was stuck after an error. | It stays awake after an error. |
| A load that had waited missed a frame that began within the same bit, as a fault ended. | A load counts from when it was due. |

**Two rules for the rest.** After those fixes 7 of 20,000 seeds still had a late wake, and each fix so far had named one
more case in a declaration. Six were a listener that asked for a message over 100 ms after it had failed or been excluded.
We had guessed that it had missed a frame. In two traces the frame that it asked for had just gone by undisturbed, so what it
lacked came from its own state, and no time limit on alertness could be right. The seventh was a follower that waited for
silence on a bus that had stuck in an intermission, with no error.

| option | verdict |
| --- | --- |
| Name both cases in `interest()` | Goes stale with the next change to the core. |
| Wake listeners for every round | Right by construction, but about 80,000 more turns a second by estimate. |
| Run a twin of every stack in the bus, and wake a node when its twin acts | Right by construction, but each stack would run twice. Not built. |
| Let the engine decide when to trust a declaration (chosen) | `mission.toml` 38,000 to 40,700 turns a second, `storm.toml` 46,300 to 52,500. All seven seeds agree. |

The engine wakes computers for everything after any fault or error, which replaced the rule about stuck lines. It keeps
a node alert until `Status::holdings` equals that of every computer, whatever made them differ. The first digest took in
the counters of the members' channels, which no snapshot carries, so no restarted node ever came level and the turns rose
to 70,500.

This is not a proof. Between faults the declarations still count, and a listener's new reaction to a routine frame must
still be declared. `compare_waking` remains the check: none of 1,000 relentless runs differs, where 4 did.
One of the next 6,000 ordinary ones did: a listener's own fetch request, once sent, ended that fetch. A node now wakes for
every frame while it fetches, and for any frame of its own but data and life-signs. Another had no fault near it: a
life-sign fell due while the node's message was on the wire, and the end of that message moved the next one earlier.
Changes to the core brought four more, three of them in 7,000 seeds. In one a clock lost its proof in its sleep. In the others
a frame expired while it was in no mailbox, and that timer counted only while one was full. Making it always count cost 12
turns a second, so the condition is gone.

One relentless run in 700 differed with no late wake, and the fault was not in waking. A stalled node's last line edge went
back into the log still addressed to every computer, and the others read it as news, each when it next had a turn.

**Not tried.** Ending a node's alertness when it gets the lost frame on a later attempt would save about 4% of turns, and
would add a way to be wrong. Link-time optimisation made `--in-process` 11% faster, but every test program would pay for it
when it links.

**Speed.** The aim was the release's speed and then twice that. Neither was reached. Wall seconds for ten simulated ones,
three alternating runs each:

| | a65fdfd | b96455c |
| --- | --- | --- |
| processes, one core | 3.37, 3.04, 3.09 | 4.43, 4.37, 4.38 |
| `--in-process` | 1.37, 1.17, 1.18 | 1.72, 1.69, 1.55 |
| `storm.toml` | 5.40, 4.38, 4.65 | 5.15, 5.58, 5.77 |
| 20 vehicles, 4 cores | 18.0, 15.9, 16.5 | 23.0, 22.8, 23.5 |

On a busy host, the new core began at 4.13 s against 2.57 s with processes, and 1.32 s against 0.83 s in one process.
The profile is flat: a listener spends about 120 instructions on stamping an event and 250 on a data frame. Skipping empty
offers, stamping fewer starts and a cheaper inverse of the clock took 7% of the instructions. Five computers each need a
turn for the accept, the vote and the commit, so the next large step is probably in the protocol's shape, not in waking.

What happens when a declaration is wrong all the same is in [Late wakes](late-wakes.md). The next cuts are in
[Fewer turns](fewer-turns.md).
