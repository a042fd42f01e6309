# short-beats-stall-an-eras-first-view

**Found by** drawn vehicles, while following the lead that 64 nodes at 250 kbit/s or `removal_ms = 8` exclude healthy nodes. That lead is closed: such vehicles are
refused if their life-signs fill the bus, and none of 2,400 drawn ones excluded a correct node.

**How it showed.** Twelve nodes at 125 kbit/s, with the default `removal_ms`, took 230 ms to their first view.

**Cause.** A stall counts two beats, which are short there, and joins wait for a beat and more to be vouched for. Before the first view there are no beats, so the
computers stood and carried their log again and again.

**Fix.** Where beats are that short, a join before the first view is vouched for in time for the stall. It costs a round of vouches.

**Left.** 31 of those vehicles rejoin late. In those that were read, beats and life-signs take 80% of the bus or more.

**Test.** `test_a_slow_bus_with_short_beats_starts_without_a_stall`.
