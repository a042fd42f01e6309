# What one channel can prove

*Measured on the prototype of the present core, which 4752f98 holds as `--protocol chain`. "Today" is [the rounds core](rounds-core/README.md). The scripts are in `experiments/chain`.*

**On paper the goal is met, with 2 µs to spare.** The rules below prove all 108 streams of Kestrel-9 and the removal, at 16.3% overhead. They assume at most five omissions in 10 ms, equal logs, and at most f computers without a vote. **The declared bound does not ensure these.** The prototype has only some of the rules, and proves much less.

## Calculated

`timing.py VEHICLE` gives these figures. Urgent classes and removal use worst-case stuffing. Other classes use the mean plus five standard deviations. Its plain-CAN mode matches `analyze --protocol native` on 7,144 of 7,176 streams, and is higher on the rest.

### Roofline

A frame takes 135 µs and an omission 166. Plain CAN needs 17 reaction + 135 blocking + 3 × 135. Three empty votes add 17 + 3 × 55.

|attitude, µs|k = 0|1|2|3|4|5|6|
|---|---|---|---|---|---|---|---|
|plain CAN|557|723|889|1,055|1,221|1,387|1,553|
|any majority|739|905|1,071|1,237|1,403|1,569|1,735|
|these rules, two crashes|970|1,214|1,380|1,546|1,712|1,878|2,044|

Votes cost at least 400 × 3 × 48.6 bits a second, or 5.8%. Removal needs 48 × 50 frames a second. Data supplies all but 668, which cost 3.1%. Durability can be a bit in a vote.

So the least overhead is 9%. Attitude takes 13.7% and other messages 106 µs each, which allows 1,200 + 0.773 / 106 µs = **8,500 messages a second**. These rules allow 7,800, and prove 6,190.

### Kestrel-9, in ms

Model (a) is k omissions on the channel and f crashes. Model (b) is 2k+1 omissions and any node failure.

|k = 2, f = 2|attitude|control|telemetry|bulk|removal|
|---|---|---|---|---|---|
|deadline|2|10|50|200|20|
|these rules (a)|1.38|6.9|21|42|19.1|
|**these rules (b)**|**1.998**|9.8|24|79|19.7|
|with 4-byte vouches|2.12|13.1|29|94|20.2|
|with 8 omissions|2.50|13.7|32|none|20.6|
|prototype (a)|1.97|none|none|none|30|
|prototype (b)|4.41|none|none|none|33|

The prototype's 4-byte vouches are safer. With them, declaring k = 1 proves everything, at 18.3%. The channel's own experiments advise planning for eight omissions. That needs deadlines of 2.5 and 15 ms and half of `payload-1.science`, at 20.8%.

|`reaction_us`|20|50|100|
|---|---|---|---|
|largest k for attitude: (a), (b)|5, 2|4, 1|2, 0|
|attitude at k = 2: (a), (b)|1.38, 1.998|1.52, 2.21|1.77, 3.02|

### Rules

Each ends with the cost of leaving out that rule alone, under (b).

1. **One round of vouches for each tick, which is also the 2.5 ms beat.** It is due when the tick's frames are in, or should have been, and never sooner than they could be. A round for each message overloads the bus. A 1.25 ms beat takes 24% overhead.
2. **Unphased urgent messages get a round at once.** Gathering for 0.5 ms loses 32 generated vehicles, and saves no provable load.
3. **Spares load with the others, and abort at the last vouch but one.** With a timer, attitude is 2.23. Never aborting early gives 1.92, but costs 2.6% and one control stream.
4. **A dropped frame is reloaded before the next arbitration.** Otherwise 3.08.
5. **Failed nodes send no stray urgent frame.** The guardian never repeats an identifier's last frame, and a delayed frame ranks below the vouches. Otherwise 2.27. A computer that notices a cut vouches only after another's vouch matches.
6. **Life-signs have fixed slots, every sixth beat.** On demand, attitude is 3.02. Two slots a period gain nothing. Slots rank above the beat's vouches and below other vouches, or removal takes 20.7.
7. **Urgent and 5 ms control streams stand in for life-signs.** This saves 2.3%.
8. **A slow frame waits for its node's slot, and replaces the life-sign.** This saves 4.3%.
9. **A beat that removes a node is vouched for at once.** Otherwise 21.8.
10. **The disk announcement is one identifier bit of a vouch.** A byte costs 1%, and makes attitude 2.06. Separate frames cost 1.5% and one control stream.
11. **Snapshots get 40 frames in 100 ms, just above bulk.** That adds 24 ms to bulk. Refill waits for an idle bus, and a class's heaviest stream goes last. Without either, bulk has no bound.
12. **`late` needs no shared clock.** For attitude and control, count from the last lower-priority frame or idle bus, less a period for each earlier frame of the stream since then. The analysis bounds exactly that. Slower classes use a fixed budget, which would flag five proved control streams. A sender that could not contend marks its frame, in a 29-bit form.
13. **The busiest 400 streams get four 11-bit identifiers each,** and the rest 29 bits. That costs 2.7% on `streams-1000`, and up to 10% with 2,000 streams. With 29 bits, attitude is 2.17.

### Other vehicles

- **Proved under (b):** `kestrel-9`, `long-messages`, `nodes-3`, `six-nodes`, `slow-bus`, `small-frames`.
- **Only under (a):** `hot-senders`, `same-tick`.
- **Under neither,** with the streams proved under (a): `nodes-64` (157 of 163), `streams-1000` (995 of 1,012), `loop-rates` (82 of 104), `sporadic` (4 of 104; plain CAN fails too).

|of 200 generated vehicles|(a)|(b)|
|---|---|---|
|plain CAN, the ceiling|192|187|
|these rules|171|119|
|prototype|2|0|

The prototype chiefly lacks rules 6 to 8, and beats tied to ticks. Its bounds for slow classes and removal are loose. The time to rejoin is not analysed.

## Checked in the simulator

The adversary attacked the prototype's bounds, on Kestrel-9 and 36 generated vehicles.

- **With one medium out,** so that omissions were limited, none of 105 searches beat a bound. With both media and only crashes, Kestrel-9's attitude reached 1.44 ms.
- **One run beat an earlier commit's bound:** 3.14 ms against 2.13. A hidden omission stranded a vouch in its mailbox. That defect of the wire model is fixed.
- **Under the whole declared bound, (b) is wrong.** Seven of 12 climbs passed 2 ms, and one reached 4.76. A cut cable and a two-flip error made nodes disagree about a frame. An earlier commit reached 18.6.
- **A computer that is cut off for 80 µs loses its vote,** but stops counting against f. Three were then out at once, and attitude took 3.95 ms. These two holes need mending in the design or the declared bound. The script names them as assumptions.
- With aimed phases and five omissions, a removal took 20.7 ms.
- Traces showed costs that the analysis had missed, such as a vouch for a differing log. They are now counted.

**The recommended rules have not run in the simulator.** In a separate frame-level model, with crashes and five omissions, a search reached 1.854 ms against 1.878, and beat no bound. Mean latencies there were 0.65, 1.8, 6.2 and 4.0 ms by class. Today's are 0.74, 2.2, 4.8 and 3.7.
