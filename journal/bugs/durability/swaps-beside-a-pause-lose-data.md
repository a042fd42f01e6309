# swaps-beside-a-pause-lose-data (fixed; two related inputs are open)

**Found by** a tester of the fixes for 0.5.0 (a model). It lost accepted messages at 10 of 12 seeds, and at 1 of 12 before those fixes.

**How it showed.** Five disks are replaced 93 ms apart, and the last old holder is paused once for 15 ms. After the sender of a page was swapped, no refill frame passed for 48 ms.

| cause | fix |
| --- | --- |
| The first of the view was a new disk that knew of no need, so nobody asked. On a bus that is never idle, the holder took over only after twice its patience. | If nobody asks, the only holder in the view waits half its patience: 12 ms here. |
| The holder had been away as one page ended and the next was asked for. So it sent 330 entries again, before the 46 that only it had. | A page whose ask it missed tells it, as the ask would have, that all before is copied. |
| On two other inputs the needs ran out while a newer blank disk lacked more. The census that would show it did not press, and waited up to 200 ms behind the data that the refill had held up. | It presses, if the last need was lost and short of copies. |

Either of the first two cures the first input. The other two inputs lost at 7 and 4 of 12 seeds, and now at none.

**Cost.** Of 1,190 fresh swap plans, most with a further fault, 108 lose data where 114 did, and none newly. The census has a price:
645 break Timeliness where 631 did, and 292 another promise where 279 did. In the like cases that were read, that was Recovery.
The same 51 of 3,000 campaign seeds fail before and after. No identifier moves.

**Tried and dropped.** Pressing every census while any blank disk is uncounted cured 8 of 1,187 plans and made 7 lose.
Pressing after any lost disk's last page cured 8 for 6, but changed 482 of the campaign's runs for 68.

**Open.** Two inputs have a computer that keeps dropping out, and lose as before. Neither was traced to one cause.
In `last-holder-restarts` (12 of 12 seeds; 6 of 10 before the fixes for 0.5.0) the holder of the last copies is away for 56 of its last 73 ms.
In `new-disk-flaps-slowly` (6 of 12; 1 of 10 before) the first new disk rejoins every 800 ms at 125 kbit/s.

**Tests.** `test_the_last_holder_is_paused_between_two_swaps`, `test_another_holder_goes_on_where_the_sender_died`, `test_the_census_between_two_lists_of_needs_waits_for_no_backlog`.
Expected to fail: `test_a_computer_keeps_dropping_out_while_every_disk_goes`.
