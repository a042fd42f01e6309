# half-sent-messages-swell-the-snapshot

**Found by** a model tester.

**How it showed.** A camera released 330 long messages, each of which outranked the last and overtook it. A sensor that rebooted meanwhile was out for 2.5 s.

**Cause.** A snapshot holds every half-sent message, and nothing bounded their sum.

**Fix.** The invariant: a snapshot's length is bounded whatever the releases. Once a class has 1 KiB half sent, by all senders together, no long message of it begins until that is less. The rejoin takes 53 ms.

**A regression.** A model tester found that a crashed sender's half-sent messages then held up a healthy node's until the removal, and cost a proved deadline of 12 ms.
So the rule is only for deadlines of five times `removal_ms` or more. A shorter class that keeps its deadline has no more half sent than the bus carries in that time.

**Other options.** A limit for each sender fails with many senders. Refusing the vehicle needs the phases, which programs choose. A joiner that waits for the half-sent messages to end waits as long as the releases go on.

**Cost.** In a class that can have so much half sent, `analyze` gives every stream the slowest one's bound, plus a removal for each crash.

**Tests.** `test_messages_that_overtake_each_other_do_not_swell_a_snapshot` and `test_a_crashed_senders_half_sent_messages_cost_no_deadline`.
