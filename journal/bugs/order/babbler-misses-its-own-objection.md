# A babbler misses its own objection (open)

**Found by** a model tester of the cures of votes and rests. 0.8.0 has it too.

**How it showed.** All five computers misread a frame. One babbled its own recent frames for 0.18 ms, and then delivered the wrong bytes alone.

**Cause.** From traces and reading: the sender takes the babbled objection for the round's, and drops its own (`Veto::on_objection`). The babbler is not told of its babbled frames, so it has no dispute.

**To try.** Let a flush suspect the open round, as `on_cut_off` does.

**Test.** `babbler-misses-its-own-objection`.
