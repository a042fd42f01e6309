# fetch-latest-stops-the-refill-and-loses-accepted: programs that polled stopped the refill

**Found by** a tester, a model that did not write the code, in 0.5.0.

**How it showed.** Three programs that kept calling `fetch_latest` cost 4,688 accepted messages.

**Cause.** Their inventories outranked the refill, were not rationed, and disturbed its own count.

**Fix.** The refill has lists of its own, and all fetches share one budget. See [pulling-refill](../../pulling-refill.md).

**Test.** `Watching.AllFetchesTogetherGetATwentiethOfARefillsTime`.
