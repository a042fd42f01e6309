# K49

**Found by** a review of the project's records (a model that did not write the code).

**How it showed.** Several wrong bits in every frame of one bus, beside a faultless one, made attitude late. Of 500 drawn runs of Kestrel-9 with two to four repeated
flips, 66 failed, and in some nothing was delivered for as long as the flips lasted.

**Causes.** Bit traces showed three.

- A bus that added one bit and lacked another gave the controller a mixture of two versions. Both buses were named, so neither was shut, and the same frame met the same flips again.
- A node at which the bad bus had only lacked a bit named the good one, for an error that another node had found.
- Flips on a bus that was shut caused a roll call in every frame. Their number is limited, but not after eight errors in a row, and each call counted as two.

**Fix.** `wire/differences.hpp`, and the same in the circuit.

| rule | runs of those 500 that fail without it |
| --- | --- |
| After the first difference the controller reads one bus only. If it objects, that bus is named, and otherwise the frame is destroyed as it ends and the other is. | 16 |
| A node whose flag ends last, or comes in a dispute, only followed. It names nobody on mere suspicion. | 35 |
| A bus that lacks one of the node's own bits is named. | 4 |
| So is one that adds a bit after the other's version has passed its CRC. | 1 |
| A roll call in a frame without an error ends the count of errors in a row. | 0, once the others hold |

| drawn faults of one bus, on Kestrel-9 | runs that failed, of 500 | now | slowest attitude, ms | now |
| --- | --- | --- | --- | --- |
| two to four flips in every frame | 66 | 0 | 59.9 | 1.69 |
| two or three chatters | 4 | 0 | 2.24 | 1.59 |
| two or three of any kind | 9 | 0 | 23.7 | 1.55 |

Several flips cost at most 9 frames a window in 100 seeds of `OneBadMedium`, where they cost 32. Of 5,000 campaign runs with wire faults on both buses 109 fail, where 110 did.

**Wrong guesses.** The limit on roll calls was first made to hold in a burst too, where a flip can hide a node's need. `test_a_burst_on_the_bus_that_a_node_is_just_left_with…` then
lost a node, and showed an older gap: one such call just after the bus had been needed used up the limit. Now it takes two in a row.

A bit that was missing from the gates' own flag passed for the controller's objection, so the good bus was shut, and a member excluded (three-flips-on-one-bus-exclude-a-member, found
by a tester, a model). It now names the bus that lacked it.

Bits were first hidden from a frame's start on. But a node that has kept a frame takes the held line of a dispute for the next, and must flag it in time: four flips split the nodes.

**Cost.** 47 LUTs and 11 flip-flops. A frame is now lost if each bus lacks one of its bits at one node, where each used to mask the other's.

**Left.** Of 2,000 further runs, four took 2.0 to 2.2 ms. A bit that is missing at the start of a flag looks like one too many on the other bus, and a node that is cut off the bad bus as well adds roll calls.
In one of 1,000 runs with three chatters, a sender was misled, and rejoined.

**A bug of that fix, now mended.** Three or four flips could make the bad bus's version go on after the true frame had ended. The controller had then judged nothing, yet the good bus was named,
and shut. That excluded a member in 8 of 2,500 drawn runs of `small-frames`. The gates now follow each bus's CRC (`wire/frame_end.hpp`), and where only one carried a whole frame they name the other.
Other flips had both buses named for ever, so after such an error the less sure nodes fall silent. **Cost.** 103 LUTs and 48 flip-flops. About one bit in 500,000 looks like a frame's end by chance, which can cost one wrong blame.

Wrong bits that reach into the error frame spoilt the naming itself: see [its entry](a-bad-cable-escapes-blame.md).

**Tests.** `test_a_bus_with_several_wrong_bits_in_every_frame_is_found_out`, `test_a_bus_with_two_wrong_bits…` and `OneBadMedium.WithSeveralWrongBitsInEveryFrame`, whose limit was 50 frames and is 12.
`test_a_version_that_the_controller_has_not_judged…`, `test_a_version_that_outlasts_the_true_frame…` and `test_wrong_bits_that_get_both_buses_named…` show the later fix.
