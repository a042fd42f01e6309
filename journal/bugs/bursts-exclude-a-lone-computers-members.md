# bursts-exclude-a-lone-computers-members (open)

**Found by** a tester of the core (a model), at 48a7129e.

**How it shows.** With one computer, four quiet sensors and a burst of 50 frames every 61 ms or less, the sensors report `excluded` again and again.

**Cause.** A burst lasts for 50 attempts, and a controller goes bus-off at 32. So senders rest, for longer as their errors mount. One computer that has the bus
nearly to itself stretches a burst until the next begins, and its members give up after 100 ms without a vouch.

**Tried.** Members sent life-signs during a burst, to take their share of it. Then every run of 80 removed a correct node, against half before. It was not traced, and is undone.
A shorter rest would drive the only computer bus-off, and it would miss what the sensors send meanwhile.

**Test.** `test_repeated_bursts_exclude_no_member_of_a_lone_computer`, expected to fail.
