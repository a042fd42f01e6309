# punctual-message-is-refused-as-over-rate-after-an-outage

**Found by** a tester (a model that wrote none of the code).

**How it showed.** After 90 s without a quorum, a program that submits at each second of vehicle time had a message refused as `over_rate`.

**Cause.** Vehicle time runs slow without readings, and then leaps. Timers follow it, but the outbox meters by the node's own crystal.

**Fix.** A leap since a stream's last submit counts as time that has passed.

**Test.** `test_a_punctual_message_is_not_over_its_rate_after_an_outage`.
