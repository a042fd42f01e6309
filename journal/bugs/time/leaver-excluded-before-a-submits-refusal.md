# leaver-excluded-before-a-submits-refusal

**Found by** a tester of the fixes for 0.5.0 (a model).

**How it showed.** A leaver that submits from `on_accept` was told `excluded` between that submit and its refusal, and the run failed `leave-excluded`.

**Cause.** The stack gave the last accept and `on_excluded` in one call, and the host makes a submit only after that call. The history used to date the submit later, which hid it.

**Fix.** A leaver tells `on_excluded` and `on_left` in a later call than its last outcome. **Cost.** One timer.

**Test.** `test_a_leaver_that_answers_its_last_accept_is_refused_before_it_is_excluded`.
