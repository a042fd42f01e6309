# K38

**Found by** campaigns, and sorted by a model that did not write the code.

**How it shows.** A correct node is excluded or removed under faults of both buses: 25 of 20,000 campaign runs, and 13 of 5,000 with wire faults only. All were shrunk.

| kind | outcome |
| --- | --- |
| A node is cut off briefly as an unguarded babbler jams the bus, and learns of its loss only after the jam. These are 22 of the 25, and `stale-verdict`. | Not the gates': [K39](../recovery/k39-exclusion-reported-late-under-a-jam.md). |
| A frame from before a long jam cannot be sent again. | [Fixed](../order/undated-frame-has-no-second-form.md). |
| `two-cable-cuts`: the gates forget their choice between crosswise cables. | Fixed, below. |
| A node that cannot send has lost link b, and a correct one loses link a. | Open, below. |

**The forgotten choice.** It is renewed by a roll call every 5 ms. Outsiders call the roll too, which puts the other cable's slots out of step, and a node then did not dare
say that it needed its own. The others listened to both cables again, and the outsiders' flags split them. A node that is already alone on a cable now says so
regardless. It also stays alone while it overhears anybody on the other. Of 100 seeds of `two-cable-cuts`, 12 failed, with attitude at up to 16 ms. None does now, and attitude takes 1.06.

After an error the choice is also renewed sooner, since the kept cable may have lost its majority. Of 3,000 campaign runs with only cuts, 58 fail, where 64 did.
Renewing after any idle stretch gave 56, for a counter and four times the roll calls, and was left out.

**Still open.** Cable a is kept for a node that needs it, although that node is bus-off or has another plan. Until it tries to send, nothing tells it from a healthy one, so no
choice is right for faults that begin together. Later the gates could prefer b. A node cannot simply stop asking for its cable, since it would then never be heard again, so that takes
further slots in the roll call and a count of its own failures. That is [built](wrong-plan-claims-a-cable.md) for computers.

**Tests.** `test_outsiders_do_not_upset_the_choice_between_two_cut_cables`, and `test_a_node_that_cannot_send_takes_no_cable_from_a_correct_one`.

**The protocol's side.** While one computer stood, a burst too short to count as a jam made another's vouch seem in vain, and it stood and was excluded (seed 92005637). That time now starts again after a burst.
The input is `tests/corpus/membership/burst-beside-a-stand`.

**After a babble.** One babbler without a guardian could get a correct computer of five excluded (seed 94000434). The first beat after it had nothing new to confirm, and the computer stood 1.2 ms after the jam, just before the second.
It now waits 1 ms more if a beat has passed and no vouch differs. Of 3,000 seeds of cuts and jams, one more removal is late. The input is `tests/corpus/membership/idle-after-a-babble`.

**What is left,** of 18 failures in 20,000 runs from seed 93000000, all shrunk: most are [K39](../recovery/k39-exclusion-reported-late-under-a-jam.md), and the rest the gates' choice of a cable that only a failed node needs. Without a guardian there is no
watchdog either, so a paused computer keeps its cable for as long as it is paused (seeds 94000544, 94000554 and 94001292, with `--no-guardian --kinds link_down,split,bus_down,babble,burst,pause,crash`). Its software does not run, so the protocol cannot mend that.

A tester's lead is of the gates' kind too. At 125 kbit/s, a needed computer that was error-passive and could not send on one bus rested for longer than the gates' window between attempts. So they never shut that bus, and
the group stood for 450 ms, by which time that computer's errors had about reached bus-off. It was traced, and no fix was tried.
