# plant-stands-still-as-a-resumed-run-starts

**Found by** a tester (a model), at 59ef98c9.

**How it showed.** As a resumed run started, `sense` gave outputs 14 ms old with a step of 1 ms, and 214 ms old if the buses began dead.

**Cause.** The plant's steps began at the first view. A fresh run has no vehicle time before that, but a resumed one has, and its programs' timers run.

**Fix.** A resumed run steps the plant from power-on. Forces still count from the first view. It costs nothing.

**Test.** `test_the_plant_steps_while_a_resumed_run_starts`.
