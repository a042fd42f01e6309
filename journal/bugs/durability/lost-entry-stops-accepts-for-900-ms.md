# lost-entry-stops-accepts-for-900-ms

**Found by** a tester (a model that wrote none of the code).

**How it showed.** Of three computers, c1 is cut off for 2.7 ms, and c0 for 0.09 ms within that. c2 is cut off for 1 ms just as c1 rejoins, and c0 reboots 12 ms later.
Nothing is accepted for 924 ms, correct computers are excluded, and the group restarts needlessly. No accepted message is lost. Without c0's cut the longest gap is 34 ms.

**Cause.** After a carry the heirs vote without being members, and store nothing that no other disk has announced. If the only member computer reboots before its sync, none ever will.
The heirs still hold those entries, but nothing after them can be accepted, and after half a second `Mender::hopeless` ends the era.

**Fix.** The invariant is only that some member has delivered what is stored. So while only one computer is a member, it tells in a `written` frame how far it has got, and the others store that much.
The frame is hashed with the era. It needs no sync, since it proves a delivery and not a copy.
At first every member told, whenever the members were no majority. Those frames outrank the replies that outcomes wait for. Two of 200 relentless runs then had a needless `unknown`, and so had 6 of 48 seeds of `stalled-leaders`, against none before.

**The first design was unsafe.** It took a member's later vouch as that proof. But a member can vouch again without having heard the round that confirmed the entry. `Group.AComputerThatIsNoMemberStoresNothingThatNoMemberHasDelivered` caught that.

**Partly open.** If the last member computer fails before that frame has gone, and the other members soon after, nobody can know whether they delivered. Storing the entry could accept what nobody delivered, so the era must end.
With `last-member-reboots-before-its-sync` moved over its instants, 30 of 200 failed before and 1 of 700 with the first form of the fix. `lost-entry-stops-accepts` fails at 1 of its 40 instants.

**What moved.** The new frames shift `slow-start-of-a-short-refill` and its twin, which now lose six messages past a stated limit. That is chance: of 200 seeds from 3000, 99 lose before and 103 after.

**Test.** `heirs-withhold-what-was-delivered` and `last-member-reboots-before-its-sync` in `tests/cured_bugs`. `lost-entry-stops-accepts` and `members-fail-as-they-deliver` in `tests/open_bugs` are expected failures.
