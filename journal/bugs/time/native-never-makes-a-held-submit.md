# native-never-makes-a-held-submit

**Found by** a model that did not write the code, at 59ef98c9.

**How it showed.** Under `native`, a program with `reacts` false never made the submits of its `on_deliver`.

**Cause.** That stack slept without a time limit. **Fix.** It sleeps for 10 ms at most. **Cost.** A hundred turns a second for each node.

**Test.** `test_a_held_submit_is_made`.
