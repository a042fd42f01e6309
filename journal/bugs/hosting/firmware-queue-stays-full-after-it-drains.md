# firmware-queue-stays-full-after-it-drains

**Found by** a tester of the clients (a model), at 59ef98c9.

**How it showed.** A retry from `on_refuse` was refused as `queue_full` without end, although the queue was empty.

**Cause.** The queue was reset only after the loop that gave the refusals. After a stall it also added up the submits of all queued events.

**Fix.** It is reset once it has drained, and is drained after each event. **Cost.** None.

**Test.** `Runner.ARetryFindsRoomOnceTheQueueHasDrained`.
