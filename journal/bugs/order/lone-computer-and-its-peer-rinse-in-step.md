# lone-computer-and-its-peer-rinse-in-step

**Found by** a tester of the fixes (a model). The quicker restart of a slow bus made it common.

**How it showed.** With one computer and one sensor at 500 kbit/s, the group was back only 230 ms after the computer's reboot.

**Cause.** The sensor took its rest after failed frames for its guardian's hold, and moved into the computer's set of rinse frames. Then nobody was left to acknowledge them, both rested, and both moved on by one, in step.

**Fix.** A computer that keeps apart moves on by two. Of 1,183 drawn reboots, 343 failed before and none does now. Of 5,000 campaign seeds, 85 fail with it and without.

**Rejected.** Not moving on after errors would leave two nodes in one set for good, once a real hold had put them there.

**Test.** `test_a_lone_computer_and_its_only_peer_do_not_rinse_in_step`.
