# decode-hides-a-gap-after-the-founding: a capture began late, with no remark

**Found by** a tester, a model that did not write the code, at 7c81d379.

**How it showed.** A capture of one bus lost a frame between the founding and the first view. `decode` began at a later snapshot without saying so, and flagged timely messages as late.
With no snapshot it blamed another plan.

**Cause.** Having seen a founding was taken to mean that the next delivery follows from it.

**Fix.** The listener says how its log began. The remark, the doubt about `late` and the refusal's text go by that, after a restart of the group too.

**Cost.** None.

**Test.** `test_decode.py`: `test_no_frame_of_the_founding_is_lost_in_silence` leaves out each frame in turn.
