# scrub-reads-the-page-cache

**Found by** a reading of the scrub after its first fixes (a model).

**How scrub-reads-the-page-cache showed.** With a preloaded stand-in for the page cache, a byte that reached the medium inverted was never found, and its block still counted as a copy.

**Cause.** The scrub read what the kernel remembered having written.

**Fix.** It drops the segment from the cache before its turn. The more frequent look at the newest segment still uses the cache.

**Cost.** One real read of a segment for each scrub. On 30 s of Kestrel-9 that was lost in the noise of a busy machine (6 to 8.5 s either way, three runs each).

**Test.** `test_the_scrub_finds_damage_that_the_page_cache_hides`.
