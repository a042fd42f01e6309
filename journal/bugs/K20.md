# K20: the two checkers differ (open)

**Found by** comparing `kestrel check` with the outside checker, on runs with tightened deadlines.

**How it shows.** They differ on 3 of 165 failing campaign runs. On seeds 240011246 and 240020232 (`--relentless --kinds bus_off,crash,link_down`) only `kestrel check` reports a
refusal. On 240010639 only the outside checker reports a slow leave.

**Cause.** Not confirmed. The outside checker seems to excuse refusals after a needless exclusion. The third was not traced, and no fix has been tried.

**Test.** `test_the_two_checkers_agree_on_refusals_after_a_needless_removal`, expected to fail.
