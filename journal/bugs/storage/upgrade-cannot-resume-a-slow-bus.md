# upgrade-cannot-resume-a-slow-bus

**Found by** a test of the operator's tools (a model that did not write the code), at 48a7129e.

**How upgrade-cannot-resume-a-slow-bus showed.** A run of 0.4.0 with 40 nodes at 250 kbit/s was refused on resume, and so was the `removal_ms` that the refusal named.

**Cause.** The new refusal of a bus that life-signs fill applied to resumes, and a resume allowed no change of `[bound]`.

**Fix.** Such a run resumes as it is, with the warning, or with a longer `removal_ms`. The whole record is judged by the latest vehicle, so that is refused if it would excuse a breach.

**Cost.** Such a resume checks the record twice more.

**Test.** `test_resumed_bound.py`, on runs that 0.4.0 wrote. A second reader took each of the fix's five parts out. Two went unnoticed: a shorter `removal_ms` was refused anyway, for a full bus,
and none was too little longer. The tests now fail without any one of them.
