# one-burst-removes-a-correct-sensor

**Found by** a tester of the running system (a model that did not write the code).

**How it showed.** With one computer, a burst of 50 frames removed a correct sensor in 14 of 160 seeds.

**Cause.** A beat is then one frame. One that was made up could start before the life-sign that the last had called for was loaded.

**Fix.** While anybody is called, such a beat waits one lull after the last.

**Test.** `test_a_lone_computers_beats_leave_time_for_a_life_sign_after_a_burst`.
