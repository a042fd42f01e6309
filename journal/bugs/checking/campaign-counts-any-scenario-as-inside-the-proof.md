# campaign-counts-any-scenario-as-inside-the-proof

**Found by** a tester (a model), at eebc6c1a. Its input is `shared/bugs/campaign-counts-any-scenario-as-inside-the-proof`.

**How it showed.** Runs with babblers, pauses, cuts and lost disks were counted as inside a proof for crashes.

**Cause.** Only the proof's k was checked on the record. Its model was left to the draw, which a scenario bypasses. Its f was checked without the views.

**Fix.** The record's faults and views are held against the model and f too.

**Left.** In the model `all`, two flips in one frame of the bad bus are not noticed.

**Cost.** None.

**Test.** `test_only_the_faults_of_its_model_stay_inside_a_proof`.
