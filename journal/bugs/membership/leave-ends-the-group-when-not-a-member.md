# leave-ends-the-group-when-not-a-member

**Found by** a test of the clients (a model that did not write the code).

**How it showed.** With one of three computers dead, `leave()` in `on_excluded` was true, and the quorum was lost for good.

**Cause.** `may_leave` was true for any computer that was no member. One that had been asked as a member also left as soon as it lost its log.

**Fix.** Between memberships it is true only with a trusted log that has lately moved, and a majority in its view. `on_left` waits until such a
majority has vouched without it, and until then the computer helps to found eras and votes.

**Cost.** `leave()` in a computer's `on_start` is false.

**Test.** `test_a_computer_stays_while_the_majority_needs_it`.
