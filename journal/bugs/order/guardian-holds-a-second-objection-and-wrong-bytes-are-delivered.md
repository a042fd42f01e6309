# guardian-holds-a-second-objection-and-wrong-bytes-are-delivered

**Found by** a tester (a model that wrote none of the code).

**How it showed.** A sensor objected to the vouch of a computer that had missed a frame. For a second after that, 8 of 13 misreadings of its frames were delivered.

**Cause.** Objections about one seat are all alike, and the guardian held a repeat for a second.

**Fix.** The guardian limits objections by their rate alone: two at once, and one in each beat.

**Cost.** A babbler can send an objection in each beat, and each holds the next deliveries for about 0.5 ms.

**Test.** `VetoSweep.ASenderThatHasLatelyObjectedObjectsAgain`.
