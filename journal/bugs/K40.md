# K40

**Found by** campaigns.

**How it showed.** A failed node stayed in the view for 0.5 to 4 ms too long, mostly after a carry.

**Causes and fixes.** Of 44 shrunk runs, 15 are cured.

- Only two beats were made up after a standstill, and a carry can take six. After a carry all are. A node may then owe two life-signs within its guardian's
  gap, so for those beats they hold a byte that differs.
- A computer that was no member carried the log, and then had to let it go, since it had delivered none of it. The era ended. It now leaves the carry to others.

**Cost.** Every quiet node sends a life-sign just after a carry. Of 7,000 campaign seeds, 113 miss a deadline where 111 did, and 38 a removal where 47 did.

**What failed.** Counting a vouch as in vain from when the beat was due cured none of the rest.

**Left.** A node fails, and over 13 ms later the quorum is lost and returns without votes. The members then need 5 ms to give the era up, which they no longer
have. At 125 kbit/s those 5,500 bit times are 44 ms, so with the default `removal_ms` any such failure is late: `test_short_beats.py` has the expected failure. And a node that fails between its request and an era's first view is counted from that view.

**Tests.** `test_the_beats_that_a_carry_held_up_are_made_up` and `test_a_leaver_leaves_the_carry_to_a_member`.
