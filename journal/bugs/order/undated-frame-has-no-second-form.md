# undated-frame-has-no-second-form

**Found by** a campaign of wire faults (seed 230204096), shrunk by a model that did not write the code.

**How it showed.** Both buses were jammed for 375 ms, and nothing else failed. 180 ms later a correct computer was removed.

**Cause.** A message that has waited so long is undated. One of its frames left out of turn and was void, so the sender took the next salt. But an undated frame
ignored the salt's lowest bit. It was the same frame again, which the guardian holds for a second. The stream's next frames, all void, filled the other mailboxes.

**Fix.** An undated frame has that bit in place of its stamp. It costs nothing, and such frames have changed.

**Tests.** `Salts.EachGivesAnotherFrameWithOrWithoutADate`, and `test_a_frame_from_before_a_long_jam_can_be_sent_again`.
