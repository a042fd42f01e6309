# misread-frames-cost-members-or-the-group (open)

**Found by** the author (a model) of the veto, and listed as K50 without a test. A second model traced it.

**How it showed.** Single misreadings that pass the CRC were aimed at 80 drawn vehicles, up to 12 at each. About 60 runs excluded a healthy node, and six of those restarted the group without an excuse. Nothing wrong was delivered.

**Causes.**

1. Two of three computers read a frame as the next of one of their own streams. That computer disowns it, and both give up their logs. The third carries the true log on, so the group does not restart.
   `MisledWatch::differing` calls the minority misled, even if it read rightly, and `Membership::judge_held` forgives the majority's exclusions only after a restart. So the milder outcome is the breach.
2. Most computers misread one part of a long message. `check_bytes_fit` in `deploy/core_checks.cpp` takes that for caught, since the last part holds a check. But if a round ends between the two parts, the sender vetoes, and the group restarts.
3. One of three computers misreads while another has just returned and has no vote. No log has a majority. The checker counts the returned computer as part of a quorum. This is the cause of `voter-fails-during-a-rejoin` too.
4. A false alarm. A frame is read as the one that follows it on the wire. With slow software, `Engine::take_aftermath` records that true frame before it reports the misreading. `Recorder::add_garbled` then expects the count after it, and grants no excuse.

**Cures to try.** For 1 and 2 the promises would have to excuse more: exclusions where a restart is excused, and a part that passes the checks of its own frame. In the core, 2 needs a check in every part.
For 3, let a joiner abstain in a carry.

**Fix of 4.** The engine now records frames and misreadings in the order of the wire.

**Wrong guesses.** Other bytes in a short message, read by any set of three computers, broke no promise. Nor did they while one computer stayed dead, paused, cut off or gone.
In some runs the flips only made their readers destroy the frame, no node was marked as misled, and a healthy one was still excluded. Those are not traced.

**Tests.** `MisreadCosts.AMisreadingThatIsRepairedStillExcludesHealthyNodes`, `MisreadCosts.OnePartOfALongMessageStillRestartsTheGroup`,
`MisreadCosts.OneComputersMisreadingStillRestartsTheGroupWhileAnotherRejoins` and `MisreadCosts.AFrameThatIsReadAsTheVeryNextExcusesARestart`.
