# late-refills-beside-full-disks-or-slow-software (open)

**Found by** the author of the refill and by a tester (both models), and listed as K63 without a test.

**How it showed.** Five computers at 125 kbit/s refill a disk in 2.3 s. While two other disks are full that takes 4.8 s, where 3.7 are allowed.
On CAN FD at 8 Mbit/s a refill takes 1.4 s. It takes 2.6 s with one mailbox and `reaction_us = 100`, and 2.8 s with three and 300, where 2.5 are allowed.

**Causes.** `Journal::on_announcement` makes the working disks announce every sync once only f + 1 are left. The promise counts those frames as spare time.
On CAN FD a part is shorter than the software's reaction, and `ParcelSender::offer_parts` can load no more parts than there are mailboxes. The bus idles between them, which is spare time too.

**Cures to try.** While a refill is behind, announce only as often as the 50 ms for an `accept` need. The second cannot be cured: one mailbox sends one part in each reaction plus a part's time, whatever the protocol does, unless several computers serve at once.

**Tests.** `test_a_refill_on_a_slow_bus_is_in_time_while_f_other_disks_are_full` and `test_a_refill_on_can_fd_is_in_time_with_slow_software`.
