# five-byte-foreign-frames-hold-up-every-restart

**Found by** a tester of the clients (a model), at 48a7129e.

**How it showed.** An outside device that sent five bytes on `7E0` made each restart of the group 105 ms slower, and one on `slow-bus` miss its 200 ms.

**Cause.** Our fix of K14 took any 11-bit frame of a vouch's length for a sign of another plan's group.

**Fix.** Only identifiers that some plan can give to a vouch or a beat count: `100` to `2AC`. In a small plan the highest of those may be free, and a device there still
looks like another plan's group, as it must.

**Cost.** None.

**Test.** `Founding.DoesNotWaitForAnOutsideDeviceWhoseFramesAreAsLongAsAVouch`.
