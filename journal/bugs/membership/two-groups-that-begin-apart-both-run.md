# two-groups-that-begin-apart-both-run

**Found by** a tester, and listed as K13. It is what [two-plans-run-at-once-after-a-stall](two-plans-run-at-once-after-a-stall.md) left.

**How it showed.** Two plans with different computers each founded a group during a cut. Both went on after it, each among the other's frames.

**Cause.** Only another plan's *founding* ended a group, and neither had heard the other's.

**Fix.** A voter that hears its own identifier on a vouch, or another plan's banner or anchor, sends a *challenge* with a 32-bit nonce. A working group of another plan answers, and the group that gets the answer ends (`group/rivals`).

**Rejected.** Ending the group at the sign itself. A babbler may repeat a banner from a life under an older plan, and could then end a healthy group again and again.

**Cost.** None without such a sign. Which group goes on is chance, since plans have no order. If neither sends a plain vouch, both run until the next banner, which comes every five removal times, and the challenge after it.
Until then only the frames' checks and the senders' vetoes keep their data apart. Two plans that share no node, so that neither misses one, send no banner.

**Tests.** `OtherPlan.OneOfTwoGroupsThatBeganApartEndsOnceTheCutIsMended` and `OtherPlan.OnlyOneOfTwoBusyGroupsGoesOnAfterACut`. Their mixed deployment used to give stock adapters gates.
