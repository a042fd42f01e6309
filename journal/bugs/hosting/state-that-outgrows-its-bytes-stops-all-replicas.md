# A state that outgrew its bytes stopped every replica

**Found by** a model tester, in 0.8.0.

**How it showed.** All replicas failed at the same checkpoint, and again after each rebuild.

**Cause.** An image that did not fit was a fatal error, and all replicas have the same image.

**Fix.** It is a failed check. The replicas give that checkpoint up and stay in step. Until the state fits again nobody joins, and a retention limit drops nothing.

**Test.** `test_replicas_fly_on_while_their_state_is_too_large_and_then_take_a_joiner`.
