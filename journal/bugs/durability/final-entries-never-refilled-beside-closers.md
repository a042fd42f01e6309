# final-entries-never-refilled-beside-closers

**Found by** a tester (a model) of the third fix of closed-hole-reopens-beside-a-full-disk.

**How it showed.** A stand-in disk and a second one close a hole while the third is full. The first computer's own disk returns with three entries there, which become final.
The stand-in is put in again, and then the third disk is replaced. The replay was final without them.

Such entries can have been accepted, if their sender was away while the hole was closed. On the log's bench an accepted message was then missing from the replay.
`kestrel log` kept it only because a closer writes the pages that pass for other disks.

**Cause.** A disk that had closed a stretch counted neither as holding it nor as lacking it. So the refill left such entries on one disk, with `to_refill` at 0. When that disk
went, all had closed the stretch, whatever they held.

**Fix.** An inventory now says both whether a disk has closed a stretch and whether it holds it. Closers are refilled like any disk, and no hole becomes final while any disk
holds an entry there. A closer's copy does not make an entry final or accepted. Where all but f have closed an entry's place, the rest close it too, and its sender is told `unknown`:
it used to wait for good.

**The fix caused a bug,** which a tester of it (a model) found: fetch-latest-omits-a-disputed-stream. A disk left out a stream whose last entry lay in a place that it had closed, and now every disk has.
It gives that entry as provisional. `test_fetch_latest_gives_a_last_message_whose_place_the_other_disks_had_closed` shows it. If all had closed the place for good, the stream is still left out, and the answer is provisional.

**Rejected.** Withdrawing a closing. A disk on a shelf may be the only one to have recorded that all had closed the stretch. With it back, and one more old disk, "the entry was final" and
"the hole was final" look alike. Telling them apart takes numbered ballots on the disks. For the same reason the rest close it too, or two new disks would make the entry final.

**Cost.** Such entries stay provisional for good, even if all disks are replaced. The disks' format is unchanged.

**What was left.** If that one record was on a computer that stayed away while an old disk returned and then another was replaced, the entry became final, and the hole won on its return.
Beside a closer, a computer that misses a round of lists now counts as one too. The cost is that such an entry then stays provisional for good, even if it had been final.
`Refill.NeverMakesAnEntryFinalWhileTheOneRecordOfItsClosingIsAway` shows it.

**Tests.** `test_final_entries_outlive_a_stand_in_that_returns_and_a_new_disk`, which now asks for the same entries even in a provisional replay;
`Refill.KeepsAnAcceptedMessageAlthoughTheOtherDisksHaveClosedItsPlace`, `Refill.GivesAnOutcomeToAMessageWhosePlaceMostDisksHaveClosed`, `Refill.NeverMakesAnEntryFinalWhereAllDisksHaveOnceClosed`.
