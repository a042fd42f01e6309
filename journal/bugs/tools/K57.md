# K57: the fixed slice of the campaign is too gentle (open)

**Found by** `test_fixed_slice_is_beyond_the_bound_for_a_tenth_of_its_time`, when the core changed.

**How it shows.** Seeds 1 to 200 spend 95% of their time within the bound. The test asks for under 90%.

**Cause.** 122 of the 200 runs do leave the bound, but mostly for tens of milliseconds, and each then runs on until Recovery falls due. Only 73% of their messages are owed a deadline.

**Why it is open.** The share follows from the faults that a seed draws, and from the promises. Seeds must keep drawing the same runs, or no campaign could be compared with an earlier release's.
Calling more time beyond the bound would give the checker an excuse. Other seeds, or another limit, would only change the test.

**What was done.** `test_harsh_slice.py` plays 200 `--relentless` seeds as well, which spend 15% of their time beyond the bound. They may give no wrong answer and lose nothing.
