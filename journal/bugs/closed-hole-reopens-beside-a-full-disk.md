# closed-hole-reopens-beside-a-full-disk

**Found by** a tester of the core (a model), at 48a7129e.

**How it showed.** One disk was out for a start, while another was full. A replay was final with 101 entries, and final with 104 once the disk was back.

**Cause.** A hole was final with all but f closings, and an entry won against fewer. So when f of those disks were exchanged for old ones, the hole opened again.

**Fix.** Beside even one closing, an entry that is on at most f disks is not copied, and the others close the stretch too. A disk closes only what
all lacked, so no accepted message is there.

**Not taken.** To call a hole final only when every disk has closed it would undo K31: a computer that dies for good would leave replays provisional.
What is left is that every surviving closer is out of the view from the moment when the old disk joins until its entries are copied. At a restart of the
group that is past the limit on missing computers and old disks.

**Cost.** None in time. Unaccepted entries that turn up between the first closing and the last no longer win.

**Test.** `test_a_final_replay_stays_the_same_when_an_old_disk_returns_with_more`, with a failing disk. `Refill.EndsWhereOneDiskHasClosedWhatTheOthersHold`
required the copy that was this bug. It now requires that there is none, and that every disk closes the stretch.
