# failing-disks-get-messages-refused (open)

**Found by** a tester of the core (a model), at b8ef1beb. It was a lead in the list of known bugs.

**How it shows.** Two of three disks are full for 2 s. After 1 s every stream is refused as `queue_full`, although all nodes are correct members. Nothing is lost.

**Cause.** A sender keeps a receipt for each message until its outcome, and has room for its deadline and one second.

**Why more room is no fix.** The disks may fail for any time. Each `accept` that follows must give the message's position and its late flag, which nothing else at the sender can work out,
so memory grows with that time. A receipt is 16 bytes, and a sensor has under 400 of its 32,000 left.

**Not tried.** The interface allows `unknown` while most disks cannot be written, so a sender could give up its oldest receipt for each new message. But it must then know that they cannot be written *now*, and
it learns of their return only some syncs later, so `unknown`s in between would break No silent failure. It would also trade a refusal, which is certain, for an outcome that says nothing.

**Test.** `test_nothing_is_refused_while_most_disks_stay_full`, expected to fail.
