# accepted-but-delivered-by-nobody

**Found by** a trial of slow adapters (a model that did not write the code).

**How it showed.** With reactions of 4 ms, 2 of 3,000 campaign runs accepted a message that no member delivered.

**Cause.** The last member was removed by a view in the middle of a confirmed batch. It delivered the batch up to that view, and stored all of it.

**Fix.** A computer stores only what it has delivered itself, or what another disk has announced. By induction some application has had every stored message. A leaver is exempt, since its disk may be needed for good.

**Rejected.** A vouch from a computer in the view is no proof of delivery, since an heir votes before it has said goodbye.

**Cost.** A rejoining computer's disk counts one announcement later. The campaign went from 56 to 53 failures in 3,000 seeds. But in the harsh run `forgetful-voter`, at 125 kbit/s, about one rejoin in 150 is now
late, for one in 1,000 to 2,000. The median is the same. The new era's first view sometimes comes sooner, and its data then holds up the second snapshot. Announcing each piece that it
stored made that worse (34 of 48 seeds, for 25), and was taken out.

**Test.** `Group.AComputerThatIsNoMemberStoresNothingThatNoMemberHasDelivered`.
