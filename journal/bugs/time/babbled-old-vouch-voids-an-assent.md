# babbled-old-vouch-voids-an-assent

**Found by** the adversary, with one bus out. A model traced it.

**How it showed.** An attitude message of Kestrel-9 took 3.5 ms, within the bound.

**Cause.** A babbler repeated a vouch from over 32 frames before. A vouch has five bits of length, so readers took it for another log's, and no longer counted that computer's assents. With one computer forked and one crashed, they waited for the next beat.

**Fix.** The invariant is that a vouch for a prefix of this log is no sign of a fork. A reader now tries every earlier lap that it remembers, and not only those that are unconfirmed. Such a vouch still confirms nothing. The run takes 1.6 ms.

**Cost.** Up to 16 more hashes for a vouch that differs.

**Tests.** `Chain.AVouchFromALapBeforeWhatIsConfirmedIsNoSignOfAFork` and `test_attitude_waits_for_no_minority`.
