# flatsat-check-blames-a-refusal-at-an-orderly-stop

**Found by** a tester (a model that did not write the code), at f356a0b0. Its input is `shared/bugs/flatsat-check-blames-a-refusal-at-an-orderly-stop`.

**How it showed.** `check` called Timeliness broken if a node was stopped with a message unsent.

**Cause.** The checker looked at the time up to the refusal, in which the node was still entitled to send.

**Fix.** A refusal at the instant of its node's `switch_off` is not judged, unless the message was overdue.

**Cost.** None.

**Test.** `test_what_is_unsent_at_an_orderly_stop_may_be_refused`.
