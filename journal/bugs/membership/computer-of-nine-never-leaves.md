# computer-of-nine-never-leaves

**Found by** a tester (a model).

**How it showed.** With eight or nine computers, any of the first four that was asked to leave stayed for good, and the checker saw nothing wrong.

**Cause.** A leaver goes once a majority has vouched without it, and delayed its own vouch by a fixed 275 bit times. Four vouches take longer, so it always outranked the fifth.

**Fix.** It also waits until a frame's time after the last frame that ranks with the vouches, for half of `Timing::confirm` at most. The checker has `membership/leave-stayed`: a leaver
with no open message, within the bound and beside a majority, is out within ten removal times. The tests' second checker lacks that check.

**Cost.** If a leaver's vouch is needed after all, it can be up to 825 bit times later than before.

**Tests.** `test_a_computer_whose_vouch_outranks_many_others_leaves` and `Membership.ALeaverThatIsFreeToGoDoesNotStay`.
