# removed-gateway-is-asked-for-gaps

**Found by** a campaign on `pair.toml`, in 2 of 3,000 runs from seed 31000000.

**How it showed.** The checker said that readings were lost untold. The only gateway that had heard them was out of the view, and was cut off or babbled until the run's end.

**Cause.** The checker took a gateway for a member until it reported `excluded`. Such a gateway never learns of its removal.

**Fix.** A membership ends at the view without it, or at `excluded` if that comes first.

**Test.** `test_the_checker_asks_no_gap_of_a_gateway_that_never_learns_of_its_removal`.
