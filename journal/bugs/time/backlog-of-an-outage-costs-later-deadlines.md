# backlog-of-an-outage-costs-later-deadlines

**Found by** a tester (a model that wrote none of the code).

**How it showed.** After an outage of 5 s, messages that were submitted up to 2.6 s later were late or refused.

**Cause.** The computers kept 5 s of each stream. All of that went ahead of any new message of a lower stream.

**Fix.** They keep only what the spare time can clear before later messages are due, and refuse the rest. Deadlines then hold again within 500 ms. [The options](../../limits-of-load.md#the-backlog-of-an-outage) have the figures and the cost.

**Test.** `test_the_backlog_of_an_outage_costs_later_messages_no_deadline`.
