# The cost of a turn

**Problem.** With a process per node, ten seconds of Kestrel-9's mission were to take 3.25 s on the machine where 003adcf takes
4.56. [They take 4.52](quiet-syncs-and-training.md), which also says how the figures here were measured.

## The roofline

The same run takes 2.33 s in one process. So its 300,000 turns, in 87,000 batches, cost 2.2 s, or 7.3 µs each. A turn of
[a program that does nothing](hand-over.md) costs 3.8 µs. The rest is mostly misses: the kernel keeps the page translations
of six processes a core, so a turn begins with none, and in a virtual machine each is slow to find.

| if | seconds |
| --- | --- |
| Life-signs and messages kept in reserve were handed over in advance: 16,500 turns fewer | 4.4 |
| So were the loads that follow a submit, although only generated traffic can be foreseen: 18,000 more | 4.3 |
| Every turn cost 3.8 µs | 3.5 |
| No turn were empty: half are | 3.4 |

No one of these is enough, until the work in one process shrinks too. Handing loads over was therefore not built. For 3%
it would need a second `Interest`, for after the load, and a bus that knows exactly when a node holds back.

## What was tried

| change | gain by itself | taken |
| --- | --- | --- |
| The launcher plugs the holes in its heap, so that a listener's 34 kB lie together | 1 to 4%. Plugs of one size gave nothing: the allocator keeps a few holes of each size aside. | yes |
| The bell is rung and awaited without the C library | 0.7%, which is within the noise | yes |
| The link's files are optimised together, and call libraries without a PLT | 1.6% | yes |
| A yield counts as slow only beyond what its batch may need | Not timed. On an idle core the bus had slept in about a fifth of its batches. | yes |
| Programs start without address randomisation. We suppose that they then share the branch predictor, as forked nodes do. | 14% with a C++ program at every node, 8% with Python | yes |
| Python's callbacks use interned names and `vectorcall`, a `Message` is filled in directly, and `kestrel.simulation` is imported on demand | 22% of a 3 s run with Python at every node, for the three together. The import was 42 of each node's 68 ms. | yes |
| A bump allocator in each node | Under 1% more than the plugs | no |
| A huge page for each node's heap | 8% less user time, but 3% more in all over 5 s, and 100 MB a vehicle | no |
| Huge pages for the program's text, copied or collapsed | No change | no |
| Prefetch each page of a listener's heap as it wakes | 0.8% | no |
| A longer or shorter time slice; a futex for a bell | 3.7 to 5.6 µs a bare turn; 4.3 and 4.8 | no |

`bench/speed.py programs` times the vehicles of programs. Python is the slowest, since each of 48 interpreters is handed
6,000 messages a second. A fleet's dealing of cores does not show in its profile.

## The empty turns

We printed each turn with the frame or the term of its `Interest` that caused it. These are the largest groups in ten seconds.

| turns | cause | what it would take to save them |
| --- | --- | --- |
| 19,000 | A computer in a round looks at the line, or sees the commit that it offered | An `Interest` for after a frame that is yet to come |
| 10,000 | A listener sees a commit, mostly the one that orders its urgent message | A guess that the round leaves nothing out, which fails without any fault |
| 9,600 | A computer that owes the dead bus a frame is woken by all | A change to the protocol |
| 7,400 | A computer finds that no member is overdue | Followers would rely on the leader: an alarm for computers alone, and a time that counts only after a loss |
| 7,400 | A listener's life-sign has been put off or held back meanwhile | The protocol's rule for that, a second time, in the bus |
| 6,800 | A sync begins, or ends unannounced | Its timer also serves the census, the refill and thrift |
| 5,000 | A computer hears a refill | [Tried](fewer-turns.md): 19 late wakes in 400 seeds |

Each is worth 1 to 3% of the time, and most of them a new guess. None was built.
