# end-of-an-old-disks-refill-loses-its-pace

**Found by** a model, following a lead in the notes on the refill's pace.

**Showed:** on Kestrel-9 one disk went back to an old copy while the first computer flapped. The other four were emptied 6 s later, and 316 accepted messages were lost (about 1,900 on 0.4.0).

**Cause:** each census asked afresh whether most of what the disk still lacked had been lost, or only missed while it was away. Near the end the answer turned, and the refill stopped
pressing. The flapping computer's censuses then took most of the spare time.

**Fix:** once a disk has lost a stretch, that stretch and those that it lacks straight after it count as lost until they are copied.

**Cost:** such a refill presses for longer. One more of 1,600 campaign seeds (105000681) misses a deadline and refuses messages.

**Test:** `test_a_disk_goes_back_to_an_old_copy_as_the_first_computer_flaps`.

**With a flap every 70 ms** no census ended, so the old disk was never refilled: the first computer called a new one each time that it came back. Now one that has lately dropped
out twice neither asks for the others nor starts their census over. Pressing a census that had been cut short for 1,000,000 bit times did not help, since its first round ended
now and then. Test: `test_an_old_disk_is_refilled_although_the_first_computer_never_stays_for_a_census`.
