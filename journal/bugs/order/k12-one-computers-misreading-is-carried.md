# k12-one-computers-misreading-is-carried

**Found by** a recorded run under load (a model that did not write the code).

**How it showed.** One computer was dead, and a second was cut off for 0.15 ms while the third misread a frame. Those bytes were delivered.

**Cause and fix.** As for [carry-delivers-one-computers-misreading](carry-delivers-one-computers-misreading.md): the other computer had no such frame,
so the sender was not asked.

**Test.** The `link_down` rows of `Misread.OneComputersBytesAreNotCarriedOn`.
