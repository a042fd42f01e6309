# eras-with-last-messages-slow-the-refill

It came with [covered ranges](../../covered-ranges.md), and 0.8.0 did not have it under a retention limit.

**Found by** a tester (a model) as a slow refill, and then by the developer (a model) as a loss.

**How it shows.** Of five computers one is dead. The group restarts many times, and each era leaves the last message of another stream. The four living disks are then replaced 250 ms apart.

| eras | slowest refill at 0.8.0 | before the fix | what breaks |
| --- | --- | --- | --- |
| 15 | 0.14 s | 0.23 s | Data gives way, and is refused. |
| 35 | 0.16 s | 1.1 s | The same. |
| 80 | 0.22 s | 0.75 s | 53 accepted last messages are lost, inside the stated limits. |

**Cause, by reading.** No era's hole can be closed while a computer is missing, so no disk covers it. Each era with a last message is then a run of its own in lists and reports, and the table becomes a window. Eras beside a dead computer slow a refill in the same way without a limit.

**Tried.** Ranges that have no last message are left out of the lists, which cures the usual case. To cover the holes too would end it, but the dead computer may have the only copy of an accepted entry there, and its return would then void that.

**Fix.** A majority [ends each era](../../ending-an-era.md). A closed hole is covered, so nothing else had to change.

**Test.** `test_swaps_lose_no_last_message_of_many_eras_beside_a_dead_computer`.
