# K43 (an accept that needs a computer that has been away)

**Found by** the campaign (a model that did not write the code).

**How it showed.** With more than f disks away or failing, accepts miss their 50 ms after one returns.

**Cause.** That computer must first fetch all that has waited.

**Fix.** None. At 65% load a wait of T leaves 0.65 T of frames to copy, and even the whole of Kestrel-9's spare time and bulk, a
third of the bus, needs 2 T for that. Only what is more urgent could give way.

Seven late accepts of 3,000 campaign seeds were traced again, and are all of this kind. In `questions-starve-the-refill` the pages already take all that urgent data leaves, 45% of the bus, for
over 250 ms, and asks take 1 to 2%. Denser frames would shorten that by a seventh at most, so they were not built.

**Test.** The known failures `case.accept-late-after-restart` and `refill.never-on-three-disks`.
