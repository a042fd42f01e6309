# pool-gives-up-healthy-vehicles-after-the-server-restarts-empty

**Found by** a tester, a model that did not write the code.

**How it showed.** After the server came back empty, healthy vehicles were given up as killers of workers, and every flight was ended.

**Cause.** The new queue's tasks went round the workers, and each wrote back its own old copy of the list of tries. So tries that were only under way stayed as deaths.

**Fix.** Each worker changes only its own entry, by compare-and-set. Before it gives a task up, it leaves out the tries of workers that it can still hear.
A task that is given up keeps no standby from taking over, a result replaces it, and eight of them no longer end a fleet that is flying.

**Cost.** It takes 2 s longer to give a task up.

**Test.** `test_pool_records.py`: `test_tasks_that_go_round_beside_their_flights_use_up_no_tries`.
