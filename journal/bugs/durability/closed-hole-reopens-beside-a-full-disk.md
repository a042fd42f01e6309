# closed-hole-reopens-beside-a-full-disk, closed-hole-reopens-when-its-closer-crashes and replays-stay-provisional-for-good

**Found by** a tester of the core (a model) at 48a7129e, and the others by testers of the first two fixes.

**How it showed.** One disk was out for a start, while another was full. A replay was final with 101 entries, and final with 104 once the disk was back.

**Cause.** A hole was final with all but f closings. When f of those disks were exchanged for old ones, the hole opened again.

**First fix, which failed.** One surviving closing won over an entry on at most f disks. I argued that its computer could be away only past a stated limit.
The tester crashed it 1 ms after the first view, and got 101, 104 and 101. The two disks that are left then look just like those of an accepted message, so no rule of theirs can help.

**Second fix, which cost too much.** A hole was final only once every disk had closed it, and no entry was copied beside a closing. The same story then
left replays provisional for good, and five faults could still make two final ones differ.

**Fix.** Once every disk has closed a hole, each records that too, and it is final with f+1 such records. So it stays final when a computer dies (K31), which a flag in memory
did not achieve. Only such a record makes a disk close what it holds. Without one, an entry that turns up wins.

**Cost.** One more census after each restart of the group, and the first replay across it may wait 40 ms more. A hole is provisional while a disk that has not closed it fails.
Entries that an old disk brings to a stretch that all but f disks have closed, though not all, stay provisional.

**Tests.** `test_final_replays_agree_although_one_disk_could_not_close_the_hole` and `test_final_replays_agree_when_two_disks_are_exchanged_back_and_forth`.
The first two fixes had changed `Refill.EndsWhereOneDiskHasClosedWhatTheOthersHold`, which is now as it was.

**Retention.** `Closing.ByAllIsDroppedWithItsPositions` was seen to fail without its fix. Nothing showed a range that was dropped too soon, so `Closing.ByAllOutlastsTheEntriesOfItsSegment` is new.
