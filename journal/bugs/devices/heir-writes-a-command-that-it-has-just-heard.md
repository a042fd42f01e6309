# heir-writes-a-command-that-it-has-just-heard

**Found by** a tester (a model that did not write the code), at f0c34f13. Its input is `shared/bugs/heir-writes-a-command-that-it-has-just-heard`.

**How it showed.** A stalled gateway's controller wrote a command when the segment came back, and the heir wrote it again.

**Cause.** A dead segment looks idle, and a command once inherited was not struck off.

**Fix.** It is struck off when heard. After a frame of its own, the heir leaves the segment free before an inherited one.
A stalled controller that gets through only after the heir, as from a bus-off, still doubles it. Nobody can take that frame back.

**Cost.** One more wait of two frames and four reaction times.

**Test.** `test_an_heir_does_not_repeat_what_a_stalled_controller_writes_after_all`.
