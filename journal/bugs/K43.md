# K43 (an accept that needs a computer that has been away)

**Found by** the campaign (a model that did not write the code).

**How it showed.** With more than f disks away or failing, accepts miss their 50 ms after one returns.

**Cause.** That computer must first fetch all that has waited.

**Fix.** None. At 65% load a wait of T leaves 0.65 T of frames to copy, and even the whole of Kestrel-9's spare time and bulk, a
third of the bus, needs 2 T for that. Only what is more urgent could give way.

**Test.** The known failures `case.accept-late-after-restart` and `refill.never-on-three-disks`.
