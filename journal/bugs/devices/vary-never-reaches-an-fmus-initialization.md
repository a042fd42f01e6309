# vary-never-reaches-an-fmus-initialization

**Found by** a tester (a model), at eebc6c1a. Its input is `shared/bugs/vary-never-reaches-an-fmus-initialization`.

**How it showed.** A campaign over an initial rate flew the default in every run.

**Cause.** The plant was started before the forces were armed.

**Fix.** Inputs that are forced from time 0 go with the plant's first request, and are in place in `on_start`, for every kind of plant.

**What failed.** A tester of the fix (a model) found that the first fix left out a resumed part, whose plant starts afresh too (force-at-zero-misses-an-fmus-initialization-on-resume). It now counts from the scenario's start.

**Cost.** None.

**Test.** `test_a_force_reaches_a_parameter_and_from_time_0_its_initialization`.
