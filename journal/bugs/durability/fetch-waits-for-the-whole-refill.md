# fetch-waits-for-the-whole-refill

**Found by** a tester, a model that did not write the code. The fix for plain-swaps-outrun-the-refill caused it.

**Showed:** during a lost disk's refill, a fetch of one page took until the refill's end: 9.3 s after 30 s of log.

**Cause:** a reply rests in mid-page until the bus has a lull, and that refill takes every gap.

**Fix:** a refill's part that follows another frame of the lowest ranks counts as a lull. The fetch takes 17 ms.

**Cost:** the refill is behind by those pages, and makes that up like any other debt.

**Test:** `test_a_fetch_does_not_wait_for_the_end_of_a_refill`.

## Twice more

A tester of that fix (a model) found both.

| showed | cause | fix |
| --- | --- | --- |
| Beside a computer that flapped, a replay still took 7.6 s. | That refill presses throughout, and outranks every ask and reply. | After 1,500 such parts a fetch presses for one page. It takes about 1 s. |
| `fetch_latest` every 500 ms beside one swap got 280 bulk messages refused. | Only replays were rationed, and by time, which on Kestrel-9 is a seventh of the refill's. | Every fetch gets one page for 1,500 of the refill's parts, and three at once. |

**Cost:** during a refill, a long fetch on Kestrel-9 gets a page in about 0.8 s, where a replay had one in 0.25 s. `fetch_latest` takes 1.5 s for 0.2. The ration is each node's, so many that fetch at once can still cost bulk its deadline.

**Tests:** `test_a_replay_does_not_wait_for_the_end_of_a_refill_that_presses`, `test_fetches_beside_one_swap_cost_no_deadline`.
