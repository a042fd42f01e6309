# The chain prototype

*Measured on the prototype of the present core, which 4752f98 holds as `--protocol chain`. "Today" is [the rounds core](rounds-core/README.md).*

**The chain is a quarter of today's core in size and quicker under ordinary faults, but it keeps fewer promises.** It fails 2.2% of
campaign runs, against 0.7%. The adversary still passes 2 ms inside the bound, because the gates neither keep to 2k+1 omissions nor always give
every node the same frames. None of 16,500 campaign runs on the finished protocol broke Agreement.

Run it with `KESTREL_JOINED=1` and `--protocol chain`. In `src/protocol/chain`, read `order/chain.hpp`, `order/machine.hpp` and `node.cpp` first.

## As built

- **Log.** Every node feeds each kept frame to one state machine at once. Frames that change nothing are not hashed. Entries wait for a majority's vouches.
- **Vouches** have 25 bits of hash. One is due when a tick is complete, and otherwise within 3 ms.
- **Data** uses 11-bit identifiers in turn. Anything unusual takes a 29-bit form, with the whole count and the time left.
- **Membership.** A member that is silent for four beats of 3.5 ms must send a life-sign, and is removed two polls later.
- **`late`** needs no clock. It uses the last lull on the bus, and the sender's claim.
- **Accept.** A computer announces that everything below a position is safe already or on its disk. The (f+1)th highest is safe.
- **Recoveries.** A node whose log differs, or stalls for 11 ms on a calm bus, rejoins by snapshot. A majority of computers without votes founds an era.

Changes to the draft:

- A beat is its own frame, below life-signs. So no life-sign need outrank a vouch.
- All computers load a vouch together, and the spares take theirs back. A timer for spares is not needed.
- A joiner follows the log for one round of vouches, not until all are heard.
- The replay filter alone let a babbler deliver an earlier era's frame as garbage. Urgent identifiers are now *primed* after each removal.

## Measured

The scripts are in `experiments/chain`, and the full output in its `results`. Both cores had the same seeds.

`measure.py`: load without faults, then the worst delivery inside the bound by class, in ms. It covers three seeds each of no faults,
mission, one-bus-edge (10 s) and storm, fitted to each vehicle. A star means that a promise broke.

|vehicle|today|chain|
|---|---|---|
|kestrel-9, no faults|87%, 0.85/3.6/18/31|88%, 0.86/4.2/6/15|
|mission|1.27/5.4/23/45|0.98/4.2/20/47|
|one-bus-edge|1.42/6.8/38/80|1.03/4.3/16/82|
|storm|0.93/4.0/21/41|0.87/4.1/9/38|
|`reaction_us` 50|87%, 1.71/8.4/41/83|88%, 1.09/4.6/21/80|
|`reaction_us` 100|79%, 2.26/10.6/53/1275*|88%, 1.28/5.0/16/73|
|hot-senders|94%, 1.51/7.0/41/93|94%, 1.21/5.7/65/288*|
|long-messages|51%, 1.02/5.9/11/19|50%, 0.82/4.3/6/11|
|loop-rates|92%, 1.51/7.1/36/93|91%, 1.50/5.6/40/173|
|nodes-3|76%, 1.29/4.1/11/16|75%, 1.10/3.9/6/10|
|nodes-64|89%, 1.51/7.9/39/112|90%, 1.10/5.6/35/158|
|same-tick|85%, 1.41/8.1/31/59|87%, 1.11/5.8/29/79|
|six-nodes|75%, 1.25/4.1/11/17|75%, 0.99/4.2/5/7|
|slow-bus|85%, 8.47/43.7/147/198|83%, 8.27/33.1/80/270|
|small-frames|89%, 1.47/8.4/36/124|85%, 1.17/4.4/48/127|
|sporadic|86%, 1.46/9.0/38/100|89%, 1.57/5.3/34/133|
|streams-1000|79%, 1.50/48.0/90/1768*|90%, 1.14/13.2/121/344|

`climbs.py vehicles/kestrel-9.toml` runs the adversary for 1,500 steps a climb. These are attitude's slowest and median climb in ms, and the climbs that broke any promise.

|faults|today|chain|
|---|---|---|
|whole bound|164, 3.00, 61 of 64|14.5, 2.31, 61 of 64|
|`--faults crashes`|2.28, 1.79, 25 of 64|3.44, 1.35, 10 of 64|
|the same, without the gates' second look||1.50, 1.36, 0 of 64|
|whole bound, k = 4|11.4, 3.49, 22 of 22 (two more were stopped unfinished)|6.09, 4.01, 24 of 24|
|crashes, k = 4|3.90, 2.27, 23 of 24|3.42, 1.60, 9 of 24|

Under the whole bound 53 climbs passed 2 ms, and 45 of those had 8 to 17 failed attempts in 2 ms. In those of the rest that I read, the gates let
nodes hear different frames. The second look (`looks_again` in `src/wire/gates.hpp`) does that when two flips meet a dying medium.

Today's first breaches were all of Timeliness or removal time. The chain's also exclude correct nodes, give a needless `unknown` or omit `late`: 10 climbs under the whole bound, and 8
under crashes. Its slowest removal under crashes, in 12 short climbs, was 17.8 ms.

|measure|today|chain|
|---|---|---|
|`kestrel campaign --seeds 4000 --seed 100001`, failed|28|88|
|`bench/capacity.py`, messages a second|6,975|7,050|
|`--in-process`, CPU seconds for 10 s, untrained, busy machine|1.7 to 2.2|1.1 to 1.6|
|as processes, for 3 s|1.0|4.3|
|lines: core, and layout|17,126, 1,154|3,823, 473|

`cases.py` plays `tests/cases` and `tests/regressions`: 108 of 120 hold. `fetch_check.py` compares replays with `kestrel log`.

## What fails

`causes.py` sorts the 88 runs by the faults that remain after shrinking.

|runs|cause|breaks|
|---|---|---|
|21|A babbler without a guardian jams both media, and hides a lost quorum.|Membership, Recovery, Order|
|15|Three flips pass the CRC at a minority of the computers, which must rejoin.|Membership|
|14|Two nodes have lost opposite media, and destroy everybody's frames.|Mostly Order|
|14|Overload, mostly from life-signs and from vouches for unphased urgent streams. Today: 8.|Timeliness|
|9|Brief cuts beside other failures leave no majority with one log.|Order, Membership|
|8|A disk fails as another computer crashes or leaves. Today: 6.|Accept time|
|4|Noise or a burst. Not diagnosed.|Order, Membership|
|2|A node is leaving as the quorum is lost.|A needless `unknown`|
|1|Two flips pass the CRC in a frame. Not diagnosed.|Membership|

The first, second, third and fifth rows, 59 runs, are costs of the design. Three promises that should always hold can break:

- **Order.** In 28 runs the group restarted, and positions jumped, while the checker counted a quorum. The adversary gets this inside the bound too,
  by taking three computers out in turn, some by brief cuts. A founding that continues the old log could cure it, but would be a third recovery.
- **`late`** was missing in 3 of 14,000 runs and one regression case. The lull misleads when a sender was not contending and could not say so: it
  was cut off, it babbled a frame that never got through, or its frame waited for a mailbox behind its own vouch. That needs a stamp.
- **Durability.** A refill has one channel. Disks replaced in turn lost entries in 2 of those 14,000 runs, and both `disk-refill` cases fail.

## Options tried

Each was tried alone along the way, on Kestrel-9 without faults unless it says otherwise.

|option|effect|kept|
|---|---|---|
|Spares take back their vouches|3.2 points less load|yes|
|Vouch when a tick is complete|attitude 0.86, not 1.32|yes|
|Unphased urgent messages share vouches on a crowded bus|loop-rates: 3.4 points less, attitude 1.45, not 1.01|yes|
|A computer lets the others vouch before it does again|sporadic: attitude 0.88, not 1.05, for 0.5 points|yes|
|Vouches of three bytes|1.0 point less, but a 17-bit hash|no|
|Beats of 3.8 ms|1.2 points less, and less room for removal|no|
|29 bits for all urgent data|2.6 points and 0.06 ms more|no|
|Filler frames that lower error counters|nothing in 2,500 runs|no|
|Refill at once beside a failing disk|3 fewer failures in 2,500|no|
|Merged beats and snapshot requests|unacknowledged when every node sends them|no|

## Missing

- `analyze`, lazy waking, the firmware port, and any exhaustive search of the founding.
- The clock gives no error bound. `on_bus_health`, `on_provisional` and the refill's figures are never reported.
- A founding does not name its backers' nonces, so two replayed frames and an old disk could make a computer vote twice. `kernel/eras` has that rule.
- Slow streams are not primed, so a frame from an earlier life could pass if a babbler chose it.
- Messages that are open at a new era all end `unknown`. A refill goes newest first, not fewest copies first.
- A snapshot of several hundred streams takes over 200 ms at 125 kbit/s.
