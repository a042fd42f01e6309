# joiner-waits-for-an-abandoned-snapshot

**Found by** a tester of our fix of K41 (a model). That fix caused it.

**How it showed.** After a babbler's backlog, with a second computer pleading, a rejoin was late in 48 of 150 runs.

**Cause.** The joiner's longer patience also made it ignore another server's anchor, at which its own server gave up.

**Fix.** It turns to another anchor by the server's rule. The longer patience only holds back its plea. **Cost.** None.

**Test.** `test_a_joiner_turns_to_the_snapshot_that_has_replaced_its_own`.
