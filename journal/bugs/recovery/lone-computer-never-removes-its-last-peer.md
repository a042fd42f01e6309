# lone-computer-never-removes-its-last-peer

**Found by** a follow-up of leads in the core (a model that did not write the code).

**How it showed.** One computer and one sensor. When the sensor crashed, no view followed, and the computer's own messages stopped.

**Cause.** Nobody acknowledged its frames, and only a frame that has passed goes into the log.

**Fix.** A vehicle's only computer takes its unacknowledged frames as sent, once it has heard nobody for a stall's time. It is a majority by itself,
so that is safe. The sensor is removed in 18 ms.

**Cost.** If that computer is cut off for over 9 ms, the other nodes must rejoin.

**Test.** `test_a_lone_computer_goes_on_without_its_last_peer_and_takes_it_back`.
