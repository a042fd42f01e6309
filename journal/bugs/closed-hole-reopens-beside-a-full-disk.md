# closed-hole-reopens-beside-a-full-disk, and closed-hole-reopens-when-its-closer-crashes

**Found by** a tester of the core (a model) at 48a7129e, and the second by a tester of the first fix.

**How it showed.** One disk was out for a start, while another was full. A replay was final with 101 entries, and final with 104 once the disk was back.

**Cause.** A hole was final with all but f closings. When f of those disks were exchanged for old ones, the hole opened again.

**First fix, which failed.** One surviving closing won over an entry on at most f disks. I argued that its computer could be away only past a stated limit.
The tester crashed it 1 ms after the first view, and got 101, 104 and 101. The two disks that are left then look just like those of an accepted message, so no rule of theirs can help.

**Fix.** A hole is final only once every disk has closed it. Each disk records that too, so it stays final when a computer dies (K31). A flag in memory
did not do: a restart lost it. And no entry is copied beside a closing, since the disks that closed with it may return.

**Cost.** One more census after each restart of the group. A hole is provisional while a disk that has not closed it fails. If an old disk brings entries
to a stretch that too few have closed, replays across it stay provisional.

**What is left.** Such entries become final if every closer is away while they are copied. They later vanish from final replays only if the exchanged
disk is put back once more, or if all their copies are lost. That takes five faults in turn, one of them within 3 ms of the first view, and no accepted message is among them.

**Tests.** `test_final_replays_agree_although_one_disk_could_not_close_the_hole`. `Refill.EndsWhereOneDiskHasClosedWhatTheOthersHold`
required the copy, and now requires that there is none. A second reader agreed.
`test_final_replays_agree_when_two_disks_are_exchanged_back_and_forth` shows what is left, and is expected to fail.
