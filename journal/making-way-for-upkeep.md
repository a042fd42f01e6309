# Making way for upkeep

## The problem

A model tester found three vehicles that one outage stopped for good, or kept without sensors for a third of a second. In each, what would end the overload ranked below its cause.
Without the time, messages take the long form and their own rounds, which keeps the time off the bus. A backlog keeps snapshots off it.

Within the bound the plan leaves room for upkeep, and the analysis counts it. The three were beyond the bound, where no deadline is owed but a rejoin is.

## Options

| option | result |
| --- | --- |
| A late message waits for the beat. | Cures the vehicle with urgent streams only. For every plan, it moved three pinned runs over their ceilings. Kept for plans that share rounds, where it matters. |
| Rank the time above prompt data, and joiners above all backlog. | Not built. A snapshot and a rinse take about 10 ms of Kestrel-9's bus, which is a control message's whole deadline, at each rejoin within the bound. |
| A longer lease. | Not built: a longer outage outlasts it. |
| **Data lets the bus fall idle while no deadline is owed.** | Chosen. The rule existed for heavy noise. It cures all three, changes no identifier, and costs no proof. |

With it the sensors of the third vehicle are back after 25 ms, against 343.

## Details

- **Which standstill counts.** One longer than a hush, or longer than a stall with a cut or a burst in it. The first try had only the former.
  A sweep then found an outage of 15 ms, which costs the sensors their membership, and whose backlog kept them out for 215 ms.
- **Urgent data** makes way only on a plan where it could take over 65% of the bus with its rounds. So Kestrel-9's attitude is as quick after an outage as it was.
  No backlog makes way in noise, or while the buses keep dying: on flickering buses that raised the restarts in 180 runs from 47 to 70.
- **Vouches are upkeep too.** On such a plan the urgent backlog of heavy noise kept them off the bus for 18 ms, and 37 sensors gave up. So that data also waits once nothing has been confirmed for a stall.
- **Light vehicles** are left alone: the planner works out the longest backlog, and the rule is off if that is under 50 ms.
- **The price** is one idle gap of about 220 bit times in each 8.5 ms, for up to 200 ms, even if the missing node is dead.

## What is left

Of 254 runs with one fault on vehicles at 50% to 76% load, nearly all of it in one class, four break a promise. All four are on buses that are 90% full or more without faults.

At 125 kbit/s, the snapshot, rinse and requests of 60 sensors take over 200 ms even with the whole bus.
On a bus that is over 93% full without faults, one rejoin can still cost deadlines.
