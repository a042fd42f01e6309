# Room for a refill

**Problem.** With every disk of Kestrel-9 replaced in turn, accepted messages were lost (533 in
`tests/outside/run --vehicles kestrel-9 --only disk_swaps --seeds 8401`). The refill already had all the idle time, so a
trace showed the cause at once: there was too little of it.

| yardstick for Kestrel-9 | spare, both buses | entries a second |
| --- | --- | --- |
| the campaign: measured idle time, a 29-bit frame an entry | 20% | 1,560 |
| measured idle time, a plain frame an entry | 23% | 2,150 |
| `tests/outside`: the protocol may add a quarter, a position 20 bits | 37.5% | 2,950 |
| `kestrel check`, only to explain a loss: the protocol adds nothing | 70% | 6,460 |

The last needs a protocol without overhead. On two campaign vehicles all the idle time lay in gaps inside rounds, and the
refill got nothing.

## Options

Rates are entries on the new disk, one second after a swap at 3 s, with random payloads and seed 1. They include the
drain at the end of the run. `station` is a shape of `tests/outside`.

| | Kestrel-9 | hot-senders | loop-rates | station |
| --- | --- | --- | --- | --- |
| the yardstick of `tests/outside` | 2,950 | 3,020 | 3,170 | 3,150 |
| before | 2,540 | 1,380 | 650 | 800 |
| **slow messages take one bus** | 4,710 | 4,460 | 4,520 | 2,490 |
| and two bytes in each identifier, an earlier call, one answer to a request for inventories | 5,170 | 4,980 | 4,990 | 3,090 |

| worked out and not built | gain | |
| --- | --- | --- |
| An arithmetic code for the streams' names | 2 to 3% | It is costly on a microcontroller. |
| Pages that fill their parcel | 1.5% | |
| Compressing payloads | none on random ones | The promise is about any payload. |
| Staggered announcements, so that the period can be 41 ms | 0.3% of a bus | Every crash would have to shift the phases. |
| Announcements of four bytes | 0.1% of a bus | Their check would have 19 bits. |
| A share for the refill ahead of the slowest class | any | It costs deadlines. |

## Why lists

A second copy is there because a node can lose a bus without knowing. A round that named a message which such a node
lacked would make its urgent deliveries late. A list already names messages ahead of their round, on both buses, so it
also serves as the question "does anyone lack these?". It costs about 2% of each bus, and delays a slow message by up to
10 ms.

| wrong guess | how it showed | now |
| --- | --- | --- |
| After an objection the leader can write new lists at once. | Across a cut, a computer relayed the old list into the new one's cell. Half the members left. | It writes none for 6.5 ms. |
| Then it can keep the lists until their messages have crossed. | A bulk message that could not cross held up telemetry for 72 ms. | It drops them. |
| A node that is behind should end the thrift. | The second copies came just when a snapshot had filled the bus. | The call is repeated for it. |
| A newcomer may join after 12 ms. | It lacked older messages and objected twice, which stopped the refill for 130 ms. | It waits until it holds what the lists name. |
| Any refill that outlasts a sync period should have thrift. | With a restart every 40 ms, newcomers lacked lingering messages: 23 of 40 runs missed a deadline, against 11. | Only a long or slow one has it. |
| The call needs an identifier of its own, above prompt data. | It moved every later identifier, and took one from the streams. | It has two that `catch_up` never used. |

## Left

`station` has 42% of each bus in control messages, which cannot wait for a list. It beats its measured idle time 2.8 times
over, and only draws level with the yardstick, since the protocol adds 46% to its load and not a quarter. Each rejoin also
stops its refill for about 50 ms. So it still loses up to 600 entries in 6 of 8 seeds of `disk_swaps`.
[The pace of a refill](refill-pace.md) has what was done about that.
