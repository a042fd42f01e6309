# carried-steward-never-mends

**Found by** the campaign, seed 81003898.

**How it showed.** After a carry nothing was accepted any more, and 60 messages ended `unknown`. One of the two computers left was a steward.

**Cause.** A computer that is no member writes nothing that is carried, and fetches it instead. It looked for that hole only up to what was confirmed, before the carry was, found none, and never looked again.

**Fix.** It looks up to the carry. It costs nothing.

**Test.** `test_a_steward_that_is_carried_along_mends_its_disk`.
