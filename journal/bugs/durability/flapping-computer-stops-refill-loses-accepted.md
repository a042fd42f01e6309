# flapping-computer-stops-refill-loses-accepted

**Found by** a recorded run under load, checked against every promise (a model that did not write the code).

**How it showed.** With Kestrel-9's disks replaced 3 s apart, and one computer cut off for 1 ms in every 100, 5,902 accepted
messages were lost.

**Cause.** Every view with other computers dropped the needs, the walk and the census, and the next view came before a page had
got through.

**Fix.** They outlive a view. Censuses wait for a page's end, and take at most a sixteenth of a refill's time. What is still
behind is made up as in [K1](k1-disks-replaced-in-time-lose-accepted.md).

**Cost.** That of K1.

**Test.** `test_refill_pace.py`, the plans in which a computer flaps.
