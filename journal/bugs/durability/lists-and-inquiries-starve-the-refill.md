# lists-and-inquiries-starve-the-refill

**Found by** an outside check (a model that did not write the code).

**How it showed.** Disks are replaced 0.5 to 1.2 s apart, while a fault that repeats every 4 to 24 ms keeps removing nodes or restarting the group.
Four inputs lose 7 to 486 accepted messages inside the stated limits. So do 3 of 300 fresh plans of that kind. Version 0.5.0 keeps the data in the first input below, and loses it in the rest.

**Cause.** Pages have the lowest rank on the bus. Two things outrank them, and neither has a budget. One is the round of lists after each restart of the group.
The other is a sender's inquiry into what became of its messages, for which every computer sends an inventory. Both grow with each era that is left unsettled.

| input | restarts of the group | pressing calls for lists | pressing asks of inquiries | answers' frames in one bad 250 ms | pages' frames then |
| --- | --- | --- | --- | --- | --- |
| `inquiries-starve-the-refill` | 4 | 40 | 407 | 393 | about 10 |
| `lists-starve-the-refill` | 40 | 124 | 100 | 1,129 | about 15 |
| `lists-starve-the-refill-of-six` | 75 | 129 | 118 | 1,152 | about 0 |
| `lists-starve-the-refill-beside-a-wrong-plan` | 18 | 77 | 139 | 992 | about 110 |

**Could a protocol keep the data?** Yes. The promise allows for one rejoin of each node in 200 ms, and counts all else that Kestrel sends as spare, as the checker does.
The answers take 1,600 to 4,600 frames a second, and a frame could carry an entry. These runs accept 1,600 to 3,000 messages in all.

**Tried.** Keeping rounds 300 ms apart while anything needs copying cured two of the four. It lost 4 of the 300 fresh plans, against 3, so it was dropped. It does not hold back inquiries, or a computer that has just restarted.

**Fix.** Answers have [a budget](../../spare-time-budget.md), holders ask for pages while it is overdrawn, and holes are closed without a group, so that lists stay short.
The first, second and fourth inputs now keep their data, with each of four seeds.

Since pages became [a stream](../../streaming-refill.md), the third does too.

**Still open.** A computer that restarts every few milliseconds can hardly be refilled at all. That entry gives the arithmetic.

**Tests.** The four in the table, `restarts-starve-the-refill`, and `Watching.AnswersGetAnEighthOfARefillsTime`.
