# fetches-stop-the-refill-on-stock-adapters-and-lose-accepted

**Found by** a model tester. Its folder in `shared/bugs` has this name.

**How it showed.** On stock adapters, programs that kept fetching stopped a refill. Over 200 accepted messages were lost, although their last copy had stood alone for 13 s.

**Cause.** The budget forgot a refill 100,000 bit times after its last frame. A slow adapter sends too few replies in that time to use up their credit, and those replies kept the refill's frames out of the same adapter.

**Fix.** Each reply keeps the account open, so the debt grows at any pace. And a server that owes a refill of which the budget knows nothing begins no further reply until a frame of it has gone.
Scaling the lapse by the adapter's pace would not have helped once a pause had let it run out.

Three programs that replayed at once could still make a short refill late, so on slow adapters fetches now begin with no credit.

**Cost.** Fetches that go on after a refill has ended wait once, for 100,000 bit times.

**Test.** `test_replays_without_end_do_not_stop_a_refill_on_stock_adapters`.
