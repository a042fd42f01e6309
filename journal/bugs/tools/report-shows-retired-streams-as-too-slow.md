# report-shows-retired-streams-as-too-slow

**Found by** a tester of the tools (a model), at b8ef1beb.

**How it showed.** After a stream was renamed on a resume, the report called its class too slow, under a heading that said that every time is proved.

**Cause.** A retired stream is analysed in the slowest class, and the page held that bound against its own class's deadline.

**Fix.** The page gives it no bound. It also cannot miss a deadline in any analysis; the tester saw that once, and it has no test of its own. **Cost.** None.

**Test.** `test_the_page_gives_no_bound_for_a_retired_stream`.
