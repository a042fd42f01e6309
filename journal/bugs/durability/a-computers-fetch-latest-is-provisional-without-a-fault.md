# a-computers-fetch-latest-is-provisional-without-a-fault

**Found by** a model tester.

**How it showed.** With three nodes calling `fetch_latest` on stock adapters, 10 of a computer's answers in 15 s were provisional. No fault was injected, and the entries were right.

**Cause.** One round of inventories serves every node that surveys, so it may have been written before the newest entries came. No disk then seemed to hold those, and the asker doubted its answer in place of asking again.

**Fix.** The invariant is that *a confirmed entry of the era at work is on its way to every disk that does not fail*. So such a stretch now calls for another survey, as one does that the fullest disk lacks.

**Cost.** Such a call takes one announcement and a sync longer.

**Test.** `test_a_computers_latest_is_final_although_others_keep_surveying`.
