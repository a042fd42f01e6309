# wrong-plan-claims-a-cable (K47, K48)

**Found by** campaigns.

**How it showed.** A computer that had the wrong plan, or could not send, was left with cable a. A healthy node was left with b, and lost its membership.

**Cause.** Each said in the roll call that it needed its cable, and of two needed cables the gates always kept a.

**Fix.** A node that needs a cable also says whether it is *firm*: any but an absent computer is. The gates keep b if only b has a firm claim. The answer uses the slot for `lost`, which means nothing on a cable that has a majority, so roll calls are no longer.
A standing choice of a moves only after two such calls, since one flip can erase the bit.

**Wrong guesses.** An absent computer cannot just stop saying what it needs: a healthy one that has restarted is absent too, and must be able to reopen a shut cable.
And at first firmness followed presence. A restarted computer then became present later and moved the choice, which excluded a node in 3 of 4,000 campaign runs. Now it holds for a whole series of roll calls.

**Why it was undone at first.** It cured four shrunk inputs. But a tester (a model) found crosswise-buses-flap-for-ever-after-a-computer-reboots: with one of three computers on each cable alone, one reboot made the gates change cables for ever.
That is worse than the old bug. The loop was not traced. Presence depends on the beats that a computer hears, and so on the choice itself. A cure needs a signal that does not, such as the software knowing that its plan is wrong.

**The loop, traced later.** It needs no firmness. A restarted computer that has only cable a takes no beats, and so becomes present. That moves the gates to a. It then hears beats, becomes absent, and they move back.
If `Computer::note_beat` ignores beats once a stall has passed without one, a promise breaks at 11 of 80 reboot instants in place of 43. Nearly 1,500 campaign runs with cable faults failed alike with and without it.

**The loop's other cause.** Firmness with that line still flapped. The rule that a choice moves only after two calls took the standing choice to be a. A node that was already alone on b therefore went to a at the first call, and back at the second.
Each cable now keeps its place for one call. These are 80 reboots of one of three computers, half on each cable:

| gates and software | runs with a breach | restarts | exclusions |
| --- | --- | --- | --- |
| Cable a is always kept. | 18 | 40 | 168 |
| A computer that is present stays so. | 7 | 40 | 159 |
| Also firmness, as it was first built. | 35 | 3 | 211 |
| Also a second signal from the software, that it has had no vote. | 35 | 3 | 211 |
| Firmness, and b keeps its place too, with or without that signal. | 0 | 0 | 0 |

We had guessed that firmness lapsed, and built the second signal for that. It changed nothing, and is not in the product.

**Cost.** Two flip-flops in the gates, which must be built again. Campaigns show no gain: of 1,800 seeds of cuts, bus-offs, crashes, pauses and wrong plans, 31 fail, for 30, with two cured and three new.
The seven seeds that [were put down to this bug](../../causes-in-campaigns.md) all still fail.

**Still open.** A node that is no computer is always firm, even if it cannot send. So is a computer that fails after a series of roll calls has begun, or is paused without a guardian. `case.two-verdicts` shows that.

**Tests.** `test_a_node_that_cannot_send_takes_no_cable_from_a_correct_one`, `test_a_computer_with_the_wrong_plan_takes_no_cable_from_a_member`, `test_a_computer_that_starts_on_the_preferred_cable_costs_nobody_its_membership`
and `test_the_choice_stands_if_a_computer_starts_on_a_crosswise_cable`.
