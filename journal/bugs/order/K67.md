# K67 (the search of the real safety code was deleted)

**Found by** a second reader of the changed tests (a model that did not write them).

**How it showed.** The change of core deleted `test_kernel`, and with it `founder_test` and `plan_check_test` (K68). Only models were searched, and a model says nothing of the code.

**Fix.** `tests/protocol/bench.hpp` runs whole stacks through the `Stack` interface, on a channel where a test may hold back any frame or hide it from any node. It fails a run in which a position holds two things,
a refused message is delivered, two calls found one era, or a message is accepted with f copies or fewer.

| file | ports | what it does |
| --- | --- | --- |
| `search_test.cpp` | `test_kernel` | Every omission, and every pair that hides each frame from one computer, in the first 14 to 20 frames of a founding, of traffic and of a carry. Then 960 seeded storms on three to five computers, with crashes, hanging syncs, lost disks and repeated frames. 36,000 more found nothing. |
| `founder_test.cpp` | itself, and the kernel's rules on eras | Majorities, blank, failing, old and slow disks, late computers, and that silence takes no vote. |
| `plan_check_test.cpp` | itself | A node blames its plan only on hearing another, and then once. |

The searches alone catch 17 of the 32 bugs that were planted then, in 8 s. The others need repeated or misread frames, lost disks, long messages or the `late` flag, or a rarer run. Ten more are planted for the other tests ([K73](../recovery/K73.md), [K74](K74.md), [K75](K75.md)).

**Not ported.** Ballots, bids and the rules for when a stalled voter resigned, which are gone.

**Limits.** The old search visited every state of a small kernel. A whole stack cannot be copied or compared, so this one replays from power-on, and is exhaustive only up to two omissions. The bench has no error frames, no drift and no sleep.

**A wrong guess.** The bench first failed any second founding frame of an era. A founder may send the same one again, which founds nothing new.
