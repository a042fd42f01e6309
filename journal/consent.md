# Deliver on the sender's word, where there is room

**Problem.** With the veto, a sender's silence passes for consent. If most computers misread a frame alike and a second fault silences or misleads its sender, wrong bytes are delivered.
About 8 in 100 aimed probes did so in the three excused ways, and 1 in 10,000 in others. [Three rounds of cures](a-senders-say.md) did not lower that, and two of the cures held only on their own seeds.

**Invariant.** A message takes a position only when a second frame from its sender, which holds only its hash, is in the log. So no single misread frame is delivered, barring a collision.

A model's study built both rules below. Another model reviewed the first, and decided where it applies.
The first is in the product.

## Options

| option | result |
| --- | --- |
| **A consent ends every message** | No wrong bytes in the study's 46,500 probes, nor in 50,995 fresh ones, with nothing excused. With the hash unchecked, 199 of 620 fail. It doubles the frames of short messages. Chosen where there is room. |
| The sender's word only in a dispute | None unexcused in 158,950 probes, and 566 lines fewer. But brief cuts of one computer made 185 messages of Kestrel-9 late, a crash in a dispute stalled all for 16 ms, and 58 of 4,000 campaign runs failed, for 35. The three excused cases stay. Not taken, and not yet cured. |
| Restart the group if a sender does not answer | 113 of 4,000 campaign runs failed. |
| Drop a frame whose sender does not answer | Not built. A reader that missed the objection may have delivered it. |

## What room is

| test of room | result |
| --- | --- |
| Load and bursts, as for the checks | It picked 55 of 300 drawn vehicles, and cost 11 of the 40 proofs among them. |
| **With gates: proved for the bound's crashes, and no other proof lost** | It picks 15 of 200 drawn vehicles, and six of the examples. On eight of those drawn, 3 of 2,400 campaign runs fail with either rule. |
| The same on stock adapters | It picks none. Not one of 60 drawn stock vehicles is proved, even without faults. |
| On stock adapters: their time, no proof lost, and under 45% of the bus | It picks 5 of 150. Two of them need just under 45% of a 125 kbit/s bus, and on one of those 19 of 300 runs failed, for 9. Most lose a member. |
| **The same, under 35%** | It picks 15 of 450. On four that the choice had not seen, 1 of 600 runs failed, for none. That is too few to show that it costs nothing. |

The planner then asks the analysis, which is the one call against the order of the layers. Moving the planner's files below the analysis, and `deploy()` above it, would end that.

## Costs

| vehicle | load | slowest delivery | bound | refill of a day's log |
| --- | --- | --- | --- | --- |
| The lessons', with one urgent stream | 10.8% to 11.5% | 0.55 to 0.61 ms | 1.58 to 1.63 ms | the same |
| `bench/light.toml` | 10.0% to 10.5% | no slower | 17.4 to 12.8 ms | 491 to 495 s |
| Stock, two streams of 50 Hz | 5.8% to 6.7% | 11.7 to 10.3 ms | 60 to 118 ms, for a deadline of 50 | the same |

Laying out a light vehicle takes 4 to 10 ms more in each process. Vehicles without room keep their frames bit for bit.

On 12 drawn light vehicles with gates, 4 of 1,200 campaign runs failed with either rule. On 11 with stock adapters, 6 of 1,100 failed, for 9.
Those drew no common releases, with which a tester found [late messages](bugs/time/consent-makes-a-stock-tick-late.md) at once.

## Why classic Kestrel-9 has none

A reader that delivers before it hears the sender again cannot tell "sent x" from "sent y, was misread, and crashed". On a wired-AND bus a shared signal hides a missing sender, so each needs a frame of its own, of at least 47 bits.
The three IMUs alone then need 141 bits in two rounds, or 70 a round. The study found room for 14: at 15, control takes 10.27 ms. We checked the argument, but did not measure that room again.
On CAN FD at 4 Mbit/s the study proved Kestrel-9 with consents, at 81% of the bus. The limit of 45% leaves that out, since its refills and rejoins were not tried.

## Wrong guesses

- **"An unprovable chain can keep a test's vehicle on the veto."** A chain needs two streams. A key in the file does it instead.
- **"A new field in a stream's plan changes nothing elsewhere."** It changed every fingerprint, so every hash on the wire, and one probe of the veto then met a known hole. The print now leaves it out.
- **"Whether a stream consents belongs in its plan."** That cost every sensor 700 bytes of flash, and a computer's longest submit 90 instructions, on vehicles that never use it. As one constant of the whole plan, the compiler drops whichever rule the vehicle lacks.

## Longer vouches

A plan with consent first tries vouches of seven bytes, by the same test of room. That is 48 bits of hash for 32, and about 18 bit times a vouch.
Eight bytes lost: a node without a log watches for any plan's vouches by their size, and every part of a page has eight.
At 125 kbit/s they made seven computers miss the 200 ms of a rejoin at 4 of 20 instants of a crash, for 1. No proof covers that time, so buses under 500 kbit/s keep five bytes.
