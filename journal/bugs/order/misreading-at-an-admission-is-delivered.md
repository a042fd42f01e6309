# misreading-at-an-admission-is-delivered

**Found by** a tester (a model that wrote none of the code).

**How it showed.** Most computers read a frame as a joiner's first message, in the beat between its admission and its delivery of that view. All members delivered it, with no second fault.
Read as the first part of a long message, it was even accepted.

**Cause.** The log takes a node's data from the beat that admits it, but the node disowned a frame only as a member. The sweeps had hardly any joiners.

**Fix.** A node disowns a frame if it has asked to join in its present log, since it has then been told of all that it has sent. That also covers a leaver before its goodbye, and a computer that has stepped out in a jam.
A node that has rebooted or lost its log, and is still in the view, does not: its snapshot's replay has its own frames too. That is the second fault of [K11](k11-majority-misreads-wrong-bytes.md).

The tester also saw a node disown a frame in vain, because it had missed frames before and sealed that veto with a digest that nobody had. The veto is now sealed with the frame's stream, count and contents.
At first it lacked the count, and a tester restarted the group with one sensor's misreading of unchanging bytes (one-sensors-misreading-restarts-the-group).

By reading, it found that the sender of a waiver, or of a data frame that is void in its own log, did not object if that frame was misread. Any frame of its own now makes a node object. That change has no test, because no run is known in which it matters.
With it undone, 27 misreadings of void frames, on 7 of 6,000 drawn vehicles, delivered nothing wrong. Misread waivers were delivered as often with it as without it, which is [another bug](misreading-after-a-mended-split-is-delivered.md).

**Cost.** None without a misreading. A babbler's repeat of such a veto could match a later frame with the same count and contents, and restart the group, until its sender has rinsed.

**Tests.** `VetoSweep.AJoinerDisownsWhatIsReadAsItsOwn`, `VetoSweep.DisowningAFrameSparesAnEarlierOneWithTheSameBytes`, `first-view-is-read-as-a-part` and `disowner-has-missed-frames`.
