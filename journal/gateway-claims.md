# One hand-over for a pair of gateways

## The problem

The first gateway in the view was active, and each kept only a stream's newest frame. So a gateway that lost only its segment was never relieved, a stall or a takeover lost frames, and each return was a second hand-over with races of its own.
Every earlier fix had added a rule for one such case.

## The design

| question | chosen | not chosen |
| --- | --- | --- |
| Who is active? | Whoever was, until a view lacks it or the other's reading is delivered. The core tells a joiner who was in the view before its own, so two that join together agree. | The first in the view. No cut at a return is exact, since the joiner cannot know what the other has under way. |
| What does a gateway keep? | Both keep the frames that nobody has passed on. A delivery strikes off its frame and all before it. One that matches no frame makes those so far doubted, until a later one matches. | To drop the doubted ones. Their deliveries then match nothing either, and a standby behind a slow class never recovers. |
| How fast does a backlog go? | One frame in each `min_gap_ms`, which is all that the plan has room for. | A burst, which the stack refuses and no proof covers. |
| When is a backlog given up? | When it hardly shrinks. A device that sends in every gap would otherwise be passed on late for good, so those frames must be lost. | After 500 ms in any case. On stock adapters that lost two to four frames at each claim. |
| How does a standby take a segment that the other has lost? | It submits a frame that the other owes. That *claim* has a place in the agreed order, and needs no new stream. | A request and a grant, on two hidden streams. See below. |
| How does it know that the other's reading is not merely held up? | It counts four rounds in each of which the channel was idle, the log moved, and no such reading awaited delivery. | A timeout, which a jam defeats. |

## What failed on the way

- The first claim looked only at unconfirmed frames. A reading that was confirmed and waited for a veto was overtaken by an older one, in 3 of 500 campaign runs.
- A reading from the active gateway was taken to show that it had written the commands before it. But one that has missed a frame of the main buses still submits, and delivers nothing. That lost commands in 2 of 300 runs with one fault at a time.
- A claim inherited every unheard command. When a cut cable healed just then, a device on the other side got one twice, in 1 of 3,000 runs.
- A claim came just `removal_ms` after a frame, and so together with a later frame of a periodic device. If the other's link was back by then, that went first: 1 of 600 runs. It now comes soon after a frame. That was `--wild` seed 1418. It needs the first gateway to claim, since the second's readings outrank its own, as in `test_a_claim_is_not_overtaken_by_a_frame_that_comes_with_it`.
- A tester (a model) then found five more. An idle channel was taken to show an empty outbox, but a slow node leaves gaps between its own frames, so readings were doubled with no fault. A standby now also waits for the deadline if a gateway has other messages, and so does the checker.
  A mute gateway forgot its evidence when a command expired. The CANELy stacks did not tell a joiner who was there before it. `history` marked the views of 0.6.0 as this release's.
- The checker took the first line of each position for the agreed order. A joiner's lines can come before the others' lines of earlier positions.

## What no design can do

**A write whose witnesses have both failed.** The standby is off the segment, and the active gateway fails just before or just after it writes. The survivors see the same in both runs, and a plain device says nothing. So one run loses the command or the other doubles it.
If the standby missed no delivered reading, it sees just what it sees at a plain crash, where it must write. If it did, it leaves the commands out.

**A stalled gateway's controller.** It holds a command and is off the segment, and its software stands still. To the standby that is a crash, so it writes the command. The controller sends it again when its link returns. Only hardware that gives a frame up by itself could prevent that, and Linux cannot take a frame back at all.

## What is left, and could be built

**Devices that send nothing,** such as those that only answer commands. The standby then has no reading to claim with, and it cannot tell the other's dead link from its own. To write on suspicion would double commands after one fault of the standby's link.
The active gateway knows that its writes fail, but has no stream to say so. A hidden stream for each gateway would do. It changes the plan and the proofs of every such vehicle, gives programs messages that they do not know, and needs a place among the streams of stored and resumed runs. I did not build it.

I tried the suspicion, as `SUSPECT` in `experiments/gateway-cuts.patch`: the standby takes over once a command has gone unheard for `removal_ms`. Of 80 commands, a cut of 500 ms at the active gateway then lost 3 where it had lost 40.
But 25 were doubled. A cut of 30 ms at the standby, which had cost nothing, doubled 44, since nothing tells the other gateway to stop. So the hand-over needs a place in the agreed order, and the hidden stream is still the only design that I know.

**A cut that ends before the claim.** The active gateway passes on a newer frame first, and an older one may not follow. It could wait after each silence, but that would delay every reading of a device that sends on change.

I tried that as `HOLD` in the same patch: the active gateway yields when a stream is half a period overdue. Cuts of 5 to 20 ms then lost no reading, where they had lost one or two.
But a device that only skipped a frame had its readings 24 ms late, where they had taken 1 ms, and those of its other stream are held too. A device that sends on change would cause that with no fault.
That is beyond the analysis's bound, and the checker would need a new allowance, so it is not in the product. It would suit a stream that is declared never to skip.

**A bus-off on the segment** loses readings in the same way, since the controller hears nothing until it has recovered: 34 of 120 runs with three bus-offs each. In one of them five commands were lost too. The likely cause is that the mute gateway's next reading made the standby doubt them.

**A burst of a slower class** puts a claim off, since only an idle bus counts as room. A slower frame that wins the bus could count as well. But a late reading goes at another rank, and a mistake there would double readings, so I left it.

An excluded gateway was once seen to write a command. I had no input for that, and no sweep showed it again.

## Sweeps

With one fault at a time, `experiments/gateway_sweep.py` found nothing doubled or reordered in 300 runs. Two lost one reading with the same bytes as the last delivered one, which a standby cannot tell from that one.
Of 600 runs with several faults at once, one doubled a command from a stalled controller. About half lost something, as when no gateway could serve, and those losses were not traced one by one. 3,000 campaign seeds on `pair.toml` broke no gateway's check. All of these ran before the fixes of the tester's finds.

The sweep now counts a frame once if a link failed as it ended, which had looked like a loss, and `--alike` gives every frame the same bytes. After the fixes for equal frames, leavers and babblers, 600 runs with several faults doubled only that one command.

## Cost

A gateway needs about 600 bytes for each stream of its segments, where it needed about 130, and 16 for each frame of a backlog of over 32. Readings are older for a while after a takeover. A claim and the wait after it take about twice `removal_ms`, and on stock adapters that outlasts the default timeout of commands.
