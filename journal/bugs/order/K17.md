# K17

**Found by** a review of the core's design (a model that did not write the code).

**What it is.** With more than f computers missing or on an old disk, an era can be founded twice.

**No fix is possible.** Those computers hold just what they held before the hidden era, so they must act as they did then, when Recovery required a
founding. Waiting for every computer breaks Recovery whenever one is dead, and does not help if all disks are old. It is past a stated limit, and is
reported as a breach. A random first position makes it unlikely that the two share any.

**Test.** The model `eras.py` without its rule `stated limit` finds it.
