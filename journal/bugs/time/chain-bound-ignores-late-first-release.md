# chain-bound-ignores-late-first-release

**Found by** a model that did not write the code, at 59ef98c9.

**How it showed.** A chain that was proved in 14 ms took 52 at the start of a run.

**Cause.** Offsets were taken modulo the period, as if each stream had always been running. Beside that, the checker left out a pass that began at time 0, since its stretch took in the time before the first view.

**Fix.** No wait ends before the next stream's first release, with or without an offset on the others. The checker judges such a pass.

**Cost.** Such chains are no longer proved.

**Test.** `test_proved_times.py`: `test_a_chain_waits_for_the_first_release_of_its_answer`.
