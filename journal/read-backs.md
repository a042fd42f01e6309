# What a veto that cannot be checked means

**Problem.** With [the assents](assents.md), 18 of 52,700 probes from seed 40000 still delivered wrong bytes outside the cases that only the sender's assent closes, and three more among the default seeds.
We traced the 18.

| kind | cases | cause |
| --- | --- | --- |
| The veto could not be checked. | 9 | It is one hash of all its sender's frames. A reader that had missed two of them, or one half of the second veto, or whose sender could not name a failed frame, took it for consent. In two, assents that were decided before the veto passed after it. |
| A timer ended the wait for an objection. | 4 | Over k errors, or a controller that was restarting or out of step, and so told of none. |
| The sender missed a vouch. | 3 | A split of 50 µs hid the round's first vouch from the sender's side, so the objection came one vouch late for the other side. |
| A reader ignored the objection. | 1 | Its vouch had also completed the round before, so it seemed to answer none. |
| The record was wrong about who heard the veto. | 1 | Once a split is mended, overload frames keep the sides of a slow vehicle apart for over a millisecond. **This one is not cured.** |

## Options for the first kind

| option | verdict |
| --- | --- |
| Give the log up. | Not built. Every mended split has such vetoes, and would restart the group. |
| More sums in further vetoes, as before | Each sum locates one more missing stream, and no number of them is enough. |
| The sender lists every frame. | Not built. After a split of 10 ms that is tens of frames for each sender, nearly all about frames that no reader has. |
| The sender must answer yes. | Not built. If it dies first, the group must restart or wait for ever, inside the bound. |
| **A computer reads back the open frames, and the sender denies what it did not offer.** | Chosen. It is one frame for each stream with an open frame, and as a rule none. |

The sender answers from 39 hashes for each stream, noted as it offers a frame. So it need not know which attempts were kept, and can answer after it has lost its log.
That deleted the second vetoes, the two pairs of sums, the counts of void frames and the record of failed attempts.
A frame that follows its sender's veto is unchecked too, so the sweep after a mended split no longer leaves out frames that are read as those of a computer that has stood.

## Options for the missed vouch

| option | cost | verdict |
| --- | --- | --- |
| After any error in a round, wait for an objection to the next vouch. | Kestrel-9's attitude bound goes from 1.75 to 1.99 ms, and k = 4 loses its proof. | Only after a burst |
| After an error that follows the first vouch, wait for one to the second. | 54 bit times with five computers, and 176 more with three. Three tests' vehicles lost their proofs. | No |
| **The same, as far as the round's deadlines allow** | The bounds grow by as much, but none past its deadline. | Chosen. It is a miss: a round that is nearly due gets no longer wait, so time wins there. |
| Treat such an error as an objection. | Not built: 0.2 ms of bus time for each error would cost Kestrel-9 its proof of bulk. | No |
| A computer whose vouch fails before it has heard any says so. | Not built. It would cost no time, but a beat that changes between attempts can fork the log. | A lead |

## Wrong guesses

- **"The machine gives a frame's count."** A removal resets the counts. On slow hardware the sender was removed before its frame was read back, and 4 sweeps' runs delivered it. The chain now keeps each count.
- **"Any frame can be read back."** The first part of a long message whose check had already failed was denied, which restarted the group for nothing. Parts that still await their check are left alone.
- **"A read-back restarts the wait for all assents."** On stock adapters that made an earlier message 6 ms later. It now holds only its own frames and what follows them.
- **"A burst or a babbler is a lost objection."** Readers see both, so neither ends a wait now, and the probes no longer excuse them. That found three more causes.
  A node gave its log up during the burst, before any objection had told it to veto. After a long jam an objection is veiled, and longer than the wait. And a babbler is not told of its own frames, so it took its own jam for silence.
- **"A computer that is alone has a burst."** It has none, so each of its failed attempts prolonged its wait, and on a stock adapter it stood still. It now waits for nobody.

## Result

| first seed | build | probes | sender silenced | objection missed | objection lost | **other wrong bytes** |
| --- | --- | --- | --- | --- | --- | --- |
| 40000, which we tuned on | c56e07c4 | 52,700 | 3,571 | 368 | 133 | **1**, for 18 |
| 90000, unused | 377cd002 | 52,650 | 3,591 | 408 | 132 | **26** |

So the goal of none is missed. The 26 come from six disputes. The build before read-backs also delivers wrong bytes on an input from each.

| dispute | probes | what happens | stored input |
| --- | --- | --- | --- |
| Usual 90069 | 21 | A computer reads the frame as one of its own, and gives it just after its objection. **It needs no second fault.** | `misread-as-a-computers-own` |
| Kestrel9 90044 | 1 | After an outage of 10 ms the sender gives its log up at the first beat that differs, and sends no veto. | `sender-gives-up-after-an-outage` |
| OneMailbox 90029 | 1 | After an outage of 1.6 ms the frame is delivered after a carry. | `misreading-carried-after-an-outage` |
| Usual 90053 | 1 | A computer whose babble was its vouch gives the frame before the vetoes have passed. | |
| Fd 90062, SixNodes 90067 | 2 | An outage in the round, and a burst in the objection. Not traced. | |
| SlowSoftware 40051 | 1, of the first row | The majority is still out of step when the veto passes, and the sender never repeats it. | `veto-missed-after-a-split` |

In the first, the computer has disowned the frame, but takes two vouches for assents while its denial still waits for the bus.
[A sender's say](a-senders-say.md) has the causes and cures of all these. Their inputs are now in `tests/cured_bugs`.
