# refill-keeps-computers-from-standing

**Found by** a tester (a model that wrote none of the code).

**How it showed.** Three of six computers were each away for under 7 ms, one of them with a new disk. The group restarted.

**Cause.** Computers send no stand while a refill is pressed and "carries follow each other". But that was judged by snapshots and foundings. The start of the run and one rejoin were enough, so the first carry was never tried, and a restart took far more of the refill's time.

**Fix.** While more than f + 2 disks are whole and nothing is scarce, only carries count: the third within 200 ms waits. The invariant is that a fork which a carry can repair costs no restart, unless data is at stake.

**The first fix lost data.** It let the first two carries through whatever the disks held. But a held carry ends the group, and the refill then has the whole bus. These are seeds that lose data, nearly all past a stated limit, with every field of a snapshot packed:

| a first carry goes ahead | `swaps-new-disk-flaps`, of 90 | `slow-start-of-a-short-refill`, of 200 | needless restarts here, of 200 |
| --- | --- | --- | --- |
| never, and no other cure | 49 | 99 | 9 |
| never | 50 | 60 | 9 |
| always | 76 | 119 | 0 |
| if what is needed has over f + 1 copies | | | 4 |
| if over f + 1 disks are whole | 54 | as for never | 0 |
| if over f + 2 are | as for never | as for never | 0 |

On 240 more seeds the rule with f + 1 lost 51,629 messages and the one with f + 2 lost 43,838, so the stricter one is kept.

**Test.** `refill-keeps-computers-from-standing` in `tests/cured_bugs`.
