# bursts-exclude-a-lone-computers-members (open)

**Found by** a tester of the core (a model), at 48a7129e.

**How it shows.** With one computer, four quiet sensors and a burst of 50 frames every 61 ms or less, the sensors report `excluded` again and again.

**Cause.** A burst lasts for 50 attempts, and a controller goes bus-off at 32. So senders rest, for longer as their errors mount. One computer that has the bus
nearly to itself stretches a burst until the next begins, and its members give up after 100 ms without a vouch.

**Tried.** Members sent life-signs during a burst, to take their share of it. Then every run of 80 removed a correct node, against half before. It was not traced, and is undone.
A shorter rest would drive the only computer bus-off, and it would miss what the sensors send meanwhile.

**Test.** `test_repeated_bursts_exclude_no_member_of_a_lone_computer`.

**Fixed since, in part.** The bursts run into each other, and the computer's longest rest is just over what a member allows after an error. A member of such a vehicle now stays for as long as it hears a burst.
A beat could also pass a resting member when a second burst began within one beat. A computer whose own frames fail now sends a plain vouch first each time. The test passes, and so do 12 seeds each at 33.3 and 61 ms.
At 45 ms, 2 of 12 seeds still exclude one sensor once in 5 s. That was not traced.

**The rest, traced.** A member that is error-passive sends a life-sign with a byte. If it was not called, that is void, but its guardian then holds the plain one, and the beats that are made up pass it.
Such a node now keeps to life-signs with a byte for a round of slots. That costs a few bits, and is so on every vehicle. Of 96 runs of 5 s with bursts every 25 to 80 ms, 3 exclude a member where 7 did.
In those, nodes are error-passive as the burst ends, and one has another log than the computer. It rejoins, and only repairing logs would avoid that.

**Tests.** `test_a_guardian_holds_no_life_sign_of_a_node_that_was_error_passive`, and the expected failure `test_no_seed_of_repeated_bursts_excludes_a_member_of_a_lone_computer`.
