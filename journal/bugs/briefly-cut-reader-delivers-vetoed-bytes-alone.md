# briefly-cut-reader-delivers-vetoed-bytes-alone

**Found by** a tester of the fixes to the veto (a model).

**How it showed.** Three computers misread one frame. One was then off both buses for the 0.23 ms of the veto, and was the only node to deliver the wrong bytes. The others rejoined from its log.

**Cause.** It had heard the objection and a majority, and took the silence after them for the lack of a veto (`Veto::dispute_ends_at`).

**Fix.** **Open.** None was tried, since it was found as the core closed. To try: after an objection, deliver only once a later frame shows that the others have kept the round.

**Cost.** None yet.

**Test.** `VetoSweep.AMisreadingIsStillDeliveredByAReaderThatMissesTheVeto`, a known failure. A second form, in which seven computers carry such a log on, has no test.
