# short-beats-stall-an-eras-first-view

**Found by** drawn vehicles, while following the lead that 64 nodes at 250 kbit/s or `removal_ms = 8` exclude healthy nodes. That lead is closed: such vehicles are
refused if their life-signs fill the bus, and none of 2,400 drawn ones excluded a correct node.

**How it showed.** Twelve nodes at 125 kbit/s, with the default `removal_ms`, took 230 ms to their first view. It was also the cause of
`forgetful-voter` and `accept-beyond-a-stretch-on-one-disk` (K42).

**Cause.** A stall and a hush count beats, which are short there, and no beat passes before an era's first view. The rinses took longer than either. So the joiners
were hushed, and the computers stood and carried their log, again and again. Also, every computer answered at once a plea that it had heard before the founding.

**Fix.** Where beats are that short, the computers confirm what is waiting before a stall is due, or else add a frame that changes nothing. Their turns to answer a
plea count from their votes, and the first view waits as long for the next rinse as where beats are long. Of 1,200 drawn restarts at 125 to 500 kbit/s, 133 rejoined late before, and 42, 38 and 18 after each of these changes.

**Cost.** A round of vouches every 19 ms until the first view, at 125 kbit/s.

**What failed.** Hurrying only the vouches for joins cured first starts, and not restarts.

**Left.** Three sets of rinses go one after another, which takes 55 ms at 125 kbit/s. Two sets would do while a computer
is known to be listening; that was not tried.

**Tests.** `test_a_slow_bus_with_short_beats_starts_without_a_stall`, and `test_short_beats.py`.
