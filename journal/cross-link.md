# A cross-link between the computers

## The problem

When every disk is replaced in turn at the promised pace, beside a repeating fault, 0.7.0 loses accepted messages in 62 of 3,960 plans. A month of Kestrel-9's log takes 93 days to refill.
[Many tunings](refill-last-losses.md) have not moved that. One classic channel carries at most 1.22 times plain frames' speed, and the worst plans need 0.8 of it while a fault strikes every 3 ms.
Real flight computers have a network between them, and at 100 Mbit/s the largest need of a drawn plan crosses it in under 10 ms.

## The options

| option | numbers | verdict |
| --- | --- | --- |
| Maps and chunks on CAN alone, in place of the refill | A prototype loses 43 plans, with twice the late rejoins. | No slack. |
| The same on both media, where holders push what most disks lack | Not built. CAN's arbitration picks the holder, and a link has none. It also needs a pace from the receiver. | No. |
| Run the present refill's offers and reports on the link | Not built. Its rules count idle bus time, and assume that all hear the same frames. | No. |
| **Each disk pulls, beside the present refill** | See below. It adds a few lines to the refill. | Chosen. |
| A sliding window in place of batches | On paper it gains the ninth of the time for which the link rests between batches. The holder would keep state. | No. |
| The link in the plan | It would change every fingerprint and sensor's firmware of a linked vehicle, for no check that the datagram's own lacks. | No. |

The account is `copies/atlas`. It reads maps, which are the lists that the buses carry, and its chunks are a refill's pages. So there is no second encoding, and it knows nothing of the link.

## What it gives

A disk that is replaced after ten minutes of Kestrel-9 is whole in 2.74 s, with a process for each node, and no message is late. Its 29 MB need 2.3 s at 100 Mbit/s.

The plans are those of `experiments/refill/fresh.py`, from seed 9300000, which no tuning had used. The refill on the buses was still 0.7.0's.

| plans, with 100 Mbit/s | count | lose | late rejoin | needless restart |
| --- | --- | --- | --- | --- |
| Each swap as soon as the link's refill allows | 4,009 | 0 | 3 | 3 |
| Each swap at the buses' promised pace | 3,994 | 0 | 3 | 2 |

Those six plans break a promise without the link too. A seventh excludes a correct computer only with it, in a burst 0.8 s after a swap, which was not traced. Of the second row's plans, 700 with reboots, cuts, pauses or power cycles were played again with a bad link. Losses past a limit are counted.

| link | plans that lose | plans that refuse needlessly |
| --- | --- | --- |
| None | 27 | 25 |
| It dies within 0.8 ms of one new disk's start | 10 | 9 |
| It loses 95% of the datagrams | 22 | 23 |
| It works for 0.25 ms in every 1 to 30 | 22 | 19 |
| It has 0.5 Mbit/s | 15 | 9 |

With the least rate that the promise covers, a refill took at most 1.14 times what the link needs for the log's bytes, where 2 is allowed. That was with messages of 0 to 256 bytes, three to nine computers, CAN FD and stock adapters.
Of 3,800 campaign seeds (classic, stock, CAN FD and relentless), 40 failed with `--cross-link` and 50 without. None lost data or gave a wrong answer.

## Wrong guesses

**That waking a computer more often is harmless.** At first each datagram ended the stack's sleep. An earlier call may begin a quiet sync, so that moved every run a little.
In 3,000 campaign seeds, one slow vehicle then missed an `accept` with no fault at all, and two more runs failed only with the link. The link now has a timer of its own, and wakes the rest only when it has written or the refill's table has changed.
All 14 shipped vehicles have the same history with it and without.

**That the buses could simply go on beside it.** Not tried, after reading the checker: copies that the link has really made end a scarce stretch, so data that yields by an outdated table is a breach. Maps are therefore painted into the refill's table.

**That a fresh map is enough to silence the buses.** A flag that held for three maps' time gave a link of 0.5 Mbit/s 600 ms on credit, although it is slower than the bus. It also let a computer that hears nothing say that it lacks nothing.
A map now gives the time that the link has really earned, and whom its sender hears.

**That painting a map into the refill's table can only help.** The first map to show a hole that all had closed made its sender look like the only holder. A map now only ends needs.
And when a map ended the last one, no round of lists followed, so holes stayed open and the next swap raised a false alarm. Only links slower than the bus showed that.

**That a computer may sync chunks whenever it likes.** One that follows the log over the link always has a sync under way, and so announced up to 5 ms later. That cost one `accept` in 2,000 seeds. Those syncs now give way.

**That the newest entries are the scarcest.** By maps of different ages they always look so, and a disk would chase them. A member counts as a holder of all that is newer than its map.

**That a broadcast address can be told by a refused `connect`.** While its interface is down the kernel connects, and a computer then refused to start because its link was down. It now reads the interfaces' masks.

**That the record could take a line for each entry.** A refill of ten minutes writes 3.6 million. Joining the writes of one instant changed the records of vehicles without a link, so it is done only with one.

## For the next step

- The refill on the buses still has its own table, `log/holdings`. To move it onto the atlas, give a row the `lost` and `away_from` of its listing, and the windows that the gauge counts by. `Relief` then goes.
- `status` shows 0 only after a round of lists on the buses, which the end of a link's refill calls for.
- A fetch's survey stays on the buses, since the computers close holes by overhearing it.
- A computer needs one round trip for the maps and one for its first chunk, which is 0.3 ms by default and 1.1 ms with a reaction of 200 µs. A holder could save one by guessing the first want.
- A simulated sync takes the same time for any size. No real disk has been timed at 12 MB/s, nor a real network at all.
