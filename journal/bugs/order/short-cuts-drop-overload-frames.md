# short-cuts-drop-overload-frames

**Found by** a model that did not write the code, at 59ef98c9.

**How it showed.** With `reaction_us` of 30 or more, `--every-bit` gave another history under noise.

**Cause.** The gates count overload frames until the next frame's third edge. A leap over that frame left the count standing, so a later early error got no overload frames.

**Fix.** Gates with a count are not settled, so the next frame is played bit by bit.

**Cost.** One more frame at the slow pace after each error, on slow hardware.

**Test.** `test_short_cuts_keep_the_overload_frames_of_a_slow_driver`.
