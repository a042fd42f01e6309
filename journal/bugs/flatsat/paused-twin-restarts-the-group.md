# paused-twin-restarts-the-group

**Found by** `test_one_that_was_paused_gives_way_to_the_spare_that_took_its_place`, which failed in some runs. A model traced it.

**How it showed.** A sensor was paused, and a spare took its place. When it woke the group restarted, in 2 of 15 trials. The host's load plays no part, since the guest runs in virtual time. Each node's random numbers do.

**Cause.** The woken node asked for its twin, but its stack did not wait for the answer. In those 2 ms it sent a veto, a request to join and its rinse, all in the name of a member.

**Fix.** The invariant is that only one of a name sends. A node that has not looked at its socket for `removal_ms` sends none of its stack's frames, even one that it has in hand, until it has read its backlog.
If that has a frame of its own name, or the kernel has dropped some, it then asks and waits a quarter of `removal_ms`.

**Tried first.** Waiting after every such pause. That cured the twin too (60 of 60 trials). But a group whose nodes were all paused for 0.3 s then lost a member, and one with two paused computers restarted. Neither happened before, nor does now.

**Cost.** After a pause that overflows the socket's queue, the rejoin is a quarter of `removal_ms` later.

**Not covered.** A pause that begins between the last look at the clock and the write lets one frame out. An unplugged adapter keeps trying the frame that it has.

**Test.** That test, `test_a_paused_one_gives_way_although_its_queue_overflowed_before_the_spare_started`, and `Twins.OneThatWakes…`.
