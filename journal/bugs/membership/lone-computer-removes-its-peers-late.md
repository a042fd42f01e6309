# lone-computer-removes-its-peers-late

**Found by** a tester (a model).

**How it showed.** A vehicle's only computer removed a crashed node up to 3 ms late, if its last other node failed meanwhile or `removal_ms` was short.

**Causes.** It waited a whole stall for an acknowledgement, however long a member had been silent. After that it was shy for 3.6 ms, as any computer is after a cut, although there is no other to vouch first.

**Fix.** It goes on alone in time for the member that has been silent longest, and is never shy.

**Cost.** A cut of that computer can exclude the others sooner than after 9 ms. In 600 drawn runs of crashes and cuts there were 13% more exclusions.

**Test.** `test_a_lone_computer_removes_a_node_in_time_when_nobody_is_left_to_acknowledge`. Of those 600 runs, 213 had a late removal. None of 1,500 has now.

**The fix caused a bug,** which a tester of it (a model) found: burst-and-a-short-outage-remove-a-lone-computers-member. Members rest in a burst, so that time had passed, and a short outage then made the computer go on alone.
A burst that it hears now withdraws the early time until the next beat. Of 2,000 drawn runs with a burst and an outage, 67 lost a member and one still does, whose outage begins with the burst. None of 1,000 with crashes has a late removal.
Withdrawing it after three errors made two of those late. The test is `test_a_short_outage_in_a_burst_costs_a_lone_computer_no_member`, whose last case is expected to fail.
