# Six ways past a living sender

**Problem.** After [the read-backs](read-backs.md), 26 of 52,650 probes from seed 90000 delivered wrong bytes although the sender lived and its objection could be heard. They came from six disputes, and a seventh was known.
We read the frames of each. They have six causes. In each, a node took a silence or an old word for consent.

## Causes and cures

A build with a switch for each cure showed which one each input needs.

| input in `tests/cured_bugs` | probes | cause | cure |
| --- | --- | --- | --- |
| `misread-as-a-computers-own` | 21 | A node that disowns a frame, or is cut off, holds back before anybody has objected. It counted the calm vouches of that round as assents, and kept them after the objection. | An objection voids the calm vouches before it. |
| `misreading-carried-after-an-outage`, and Fd 90062 | 2 | The sender had heard no vouch that differed, and its testimony did not reach back 20 frames. So the carrier went by the readers. | A sender with so many unconfirmed frames vetoes when a question names it. |
| `sender-gives-up-after-an-outage` | 1 | It had doubted its log during the outage. The time to give up had passed when the first vouch made a majority audible. | A sender keeps its log until that has had a fair chance to move. Likewise in a jam, where it gives up only its membership. |
| `babbler-ignores-an-objection` | 1 | A computer is not told of its own babbled vouch, and the flush hid the gap. So the objection seemed to answer no vouch. | Any mishap of the controller is a break in the line. |
| `roll-call-outlasts-the-wait` | 1 | The fourth error made the gates hold a roll call, which takes up to 90 bits where an error frame takes 40. The readers' wait ended before the objection had passed. | After more than k losses in a window, the wait allows for one. |
| `veto-missed-after-a-split` | seed 40051 | Most computers saw a burst while the veto passed on the sender's side. | After an objection and a burst, a computer reads back every open frame. |

## What fresh probes then found

With those cures, seed 90000 gave none of 52,650. The unused seed 130000 gave five, in a run that was cut short after about 45,000. The build before delivers all five too.

| input | cause | cure |
| --- | --- | --- |
| `named-sender-has-nothing-to-list` | A reply was read as a message. Its sender had no data frame to list, so it gave no answer, and the carrier took it for dead. | It too vetoes when it is named. |
| `veto-comes-after-a-first-part`, and Fd 130037 | A split kept a vouch from the sender, so a long message's first part had its assents before the veto. The read-back began after that part. | It begins with the message. |
| `cut-reader-waives-the-veto` | A computer missed the objection and delivered. Its own later objection counted as having heard one, so it waived the sender's veto. | **None.** To count only an objection in a round changed nothing, since a longer vouch had begun the next. A waiver could name every sender since the veto's place. |
| `stock-sender-misses-a-read-back` | An outage left the sender error-passive and out of step while both read-backs passed. | **None.** The computers could read back again after an idle bus. |

## Result

**The goal of no wrong bytes in 50,000 fresh probes is missed.** At 1a8d1f1b the unused seed 170000 gives 9 of 52,750, from seven disputes. The build before these cures delivers all nine too.
We read the frames of four, and did not find their causes.

| probes | what the frames show | in `tests/open_bugs` |
| --- | --- | --- |
| 5, of which 4 on CAN FD | A long outage begins in the objection. In the two that we read, the sender is a computer whose next objection fails, and the assents pass before any veto of its own. It may be error-passive, and resting. | `assents-outrun-a-sender-after-an-outage` |
| 3, of one dispute | With a reaction of 1.2 ms, one error destroys the objection. The frame was read as another node's, which sends no veto among the first 19. | `slow-veto-never-comes` |
| 1 | After an outage of 10 ms, only computers veto. The frame was read as another node's, which may have given its log up. | `no-veto-after-an-outage` |

Three sets of fresh seeds have given 6, 5 and 7 disputes, so curing them one by one has not been shown to lower that rate. Each is a sender whose silence passed for consent, which only its assent rules out.

## Options that lost

| option | verdict |
| --- | --- |
| A node counts no calm vouch while it has a veto to send. | One line, which stops the same deliveries in the first row. It leaves the computer that was cut off, so we voided the vouches instead. |
| Every error allows for a roll call. | It closes the case whole. But `six-nodes` went from a bound of 1.90 ms to 2.00, the manual's table of what can be proved changed, and a stored run passed its ceiling. So a roll call after few losses stays open. |
| Read back after any burst in a dispute. | Most such disputes are begun by the burst itself, and have no veto to miss. With a reaction of 1.2 ms, 6 of 40 runs excluded a correct node, for 1. |
| A sender with a backlog vetoes at any question. | On `flickering-buses`, 400 seeds had 132 restarts, against 119 if it must be named and 97 before either. That is hardly more than chance, but the narrower rule cures the same inputs. On 800 further seeds it has 203, for 195. |
| The sender repeats a veto that had failed. | Not built. Its repeat can fall into the same burst. |

## Wrong guesses

- **"Two of the 21 have another cause."** In those the second fault stops the computer whose stream was read, before its denial. That is a silenced sender.
- **"The sender was lost in a jam."** That path also dropped a log without a veto, and is cured, but the input took the timeout.
- **"A computer assents only to what is disputed."** Its assent is for the whole round, but it read back only the disputed part. With frames unchecked beyond that, it never assented, and 28 of 40 seeds of a stored run restarted the group.

## Costs

A named sender that vetoes has its open frames read back if the logs differ. While every sender with a backlog vetoed, that made one carry 8 ms longer, on a vehicle with about 60 streams and one mailbox.

Plan 63526 of `paced.py` now loses 31 messages inside the limits, where it lost none. That is chance: fitted afresh to each of 30 other seeds, 18 lost messages before these cures and the refill's, and 15 after.

## A node that stays bus-off

Its pleas failed six times in a row just after a majority, and a reader cannot tell that from a burst that destroys an objection. So `lander` took 1.36 ms for a deadline of 1 ms.
No shorter wait is safe. But the node knows that only its own frames fail, and had forgotten to rest because a bus-off clears its counters. It now rests after each failure until it has sent a frame, and the slowest message takes 0.83 ms.
