# moved-timer-loses-the-nodes-wake: a moved timer silenced a computer

**Found by** a tester, a model that did not write the code, at b8ef1beb.

**How it showed.** A program with `reacts` false set its timer from `on_deliver`. Its computer sent no beats, and a sound sensor was excluded 68 times in 5 s.

**Cause.** A sleep that ends with the application's timer has no alarm of its own. When the timer moved, nothing ended the sleep on a quiet bus.

**Fix.** Setting the timer in a sleep sets the alarm anew. The firmware's runner asks for both times before every wait, so it was not affected.

**Cost.** None.

**Test.** `test_sleeping_programs.py`.
