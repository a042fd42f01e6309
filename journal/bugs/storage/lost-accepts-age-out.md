# lost-accepts-age-out

**Found by** a stress test (a model that did not write the code).

**How it showed.** With a retention limit, 712 accepted messages were lost from every disk at 0.9 s. A run of 1.2 s reported that. One of 42 s passed, and so did a resume of the first.

**Cause.** Losses were judged only by reading the disks at the end, from where the log then began.

**Fix.** Whenever a computer lists its disk, the checker notes what is accepted, still promised and on no computer. If that is still so when the limit reaches it, it is a breach, dated when it was noted.
Judging it at once would blame a power cycle in which the other computers have yet to list theirs. Entries that were past the retention time are left out, since a killed run's record may lack the drop that removed them.

**Test.** `test_a_loss_outlasts_the_retention_limit`.
