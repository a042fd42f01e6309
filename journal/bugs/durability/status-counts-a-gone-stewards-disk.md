# status-counts-a-gone-stewards-disk

**Found by** a tester, a model that did not write the code. After a steward was switched off, `status` still counted its disk, and said that no entry was short of copies.

Its cause and fix are those of [fetch-latest-waits-for-a-gone-steward](fetch-latest-waits-for-a-gone-steward.md): the refill is told of stewards too.
