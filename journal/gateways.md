# Plain devices behind gateways

## The problem

A trial by a new user could not attach a supplier's CAN device. Its identifier was refused as the protocol's, and no callback saw the frames that were let through.

A study ruled out the main buses. Kestrel-9's plan uses 2,006 of 2,032 identifiers. A plain controller that only listened on cable a raised the errors from 69 to 428 a second when cable b had 1% noise, and missed 11% of the frames.
Its prototype, a polled pair of gateways on vcan, lost 5 or 6 of 441 frames each way at a crash, repeated one at the return, and passed 872 of a babbler's 43,434.

## Decisions

| question | chosen | not chosen |
| --- | --- | --- |
| Where does the logic live? | In an application that stands in front of the node's own, and shares its timer. Any node can then be a gateway, and firmware without one links none of it. | In `ApplicationHost`, which every node would pay for. As a node's whole application, which would rule out computers as gateways. |
| Who is active? | The first in the view. | The one that has been in the view longest, which would need no handover at a return. A node that joins cannot tell whether the other joined in the same view, so that needs a change to the core or a stream of claims. |
| Two senders for one stream | A hidden copy for the second gateway, which the host merges. The copy has the higher priority, so at a return the older readings usually go first. I had thought that only a fault in force could prevent that, but an outside check saw it in 2 of about 1,300 runs with none. | Holding the first gateway back for a deadline. For a stream of 100 ms in a class of 1 s, that loses nine readings with no fault at all. |
| A fast device | The newest frame waits for `min_gap_ms`. | Dropping early frames needs no timer, but can lose the last state of a device that sends on change. |
| Order of commands | One at a time, in the agreed order. | By identifier, which would swap "enable" and "set". |
| Dropping retransmissions | With a `counter`, a frame that equals the last in every byte. | Comparing the counter's bits, which needs signals in firmware and drops real data if a counter sticks. |
| Commands that wait at a return | The second gateway finishes them. | Dropping them. The first never delivered them, so not even `repeat` would bring a set point back. |
| The checker | Each gateway against its own history and the wire's truth. | An eighth promise, which every vehicle without a segment would have shown as not judged. |

The standby hears every frame, and nothing of a removed node is delivered after its removal. So the standby knows whether its newest reading got through, and submits it if not. In `tests/system/devices` a crash then loses no reading of a 100 Hz device where the prototype's rule loses one.

## What campaigns found

- **A stale set point as the last word.** A gateway was paused while the segment held its command up. Its controller kept the frame, and sent it after the standby's repeat. This showed in 7 of 6,000 runs, as two gateways colliding on one identifier.
  Now the active gateway writes its newest command again when it hears the other write while that is out of the view. Without the last condition, one that is cut off and does not know it would fight back.
- **The checker was wrong more often than the gateway.** A timer and a frame in one instant, equal payloads in a queue of commands, a crash during an attempt, and the timers that stop with the submits each gave false breaches.
- **The analysis lacked an assumption.** Two destroyed frames every 41 ms on a slow segment kept within `omissions`, but a command took 43 ms against a bound of 4.3. Nearly half of all attempts failed, which drives a sender to bus-off.
  The main buses' rule, that no sender fails over one attempt in ten, is now stated for segments too.

## Cost in the simulator

The engine puts a node's turn off until the next arbitration of the main buses. A gateway's command to its segment cannot wait for that, or the history would depend on when turns are given. So a vehicle with a segment puts turns off only for the reaction time.

| 20 s in one process, on one core of a busy machine | processor time |
| --- | --- |
| Two segments with six streams | 0.5 s |
| 60 devices with 240 streams, 2,400 readings a second | 1.5 s |

Vehicles without segments gave identical results in 847 compared runs. 15 s of Kestrel-9 took a median of 1.145 s before and 1.151 s after, over 20 alternating runs. On a Cortex-M4 the gateway is about 3.3 kB.
