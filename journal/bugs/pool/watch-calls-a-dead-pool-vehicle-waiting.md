# watch-calls-a-dead-pool-vehicle-waiting

**Found by** a tester, a model that did not write the code.

**How it showed.** A vehicle whose machine had died was `waiting`, and `/metrics` answered 200 with every server dead.

**Cause.** No beacon meant `waiting`, and the roll call swallowed the servers' silence.

**Fix.** One that has begun is `silent`, which `watch` counts as `stopped`. We did not call it `running`, since scripts wait for that after a takeover. The roll call fails once neither a server nor a vehicle has been heard for 10 s.

**Cost.** One more request for each roll call.

**Test.** `test_watch_shows_a_dead_machine_and_a_dead_pool`.
