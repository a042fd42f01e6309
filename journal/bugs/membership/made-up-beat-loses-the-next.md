# made-up-beat-loses-the-next

**Found by** a tester (a model that wrote none of the code), in a campaign of Kestrel-9.

**How it showed.** After a standstill of 5 ms, a paused computer was removed after 22.1 ms.

**Cause.** The computers counted the beats that they owed once, at the first beat after the standstill. Musters and a faulty sender held up the beat that made up for those, past the time of another, and that one was never made up.

**Fix.** The invariant is that no beat is lost while the allowance for a standstill lasts. Beats that fall due during the catching up now count too, within the same allowance. The removal takes 16.2 ms.

**Test.** `standstill-delays-a-removal` in `tests/cured_bugs`.
