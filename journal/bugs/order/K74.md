# K74 (only models guarded two safety rules)

**Found by** a second reader of the changed tests (a model that did not write them).

**How it showed.** "A computer that stands vouches no more" and "only a founding that it backed gives a vote" could be deleted from the core, and no test failed.

**Cause.** Breaking either does harm only if a second fork follows at once. The code was right.

**Fix.** Tests on the bench of [K67](K67.md) watch for the forbidden vouch itself.

- `Group.AComputerThatStandsVouchesNoMore` forks two computers and holds their carry back. It catches `a-computer-that-stands-goes-on-vouching`.
- `Bystander.*` hides the call or the echo from one computer, and not the founding. It catches `any-founding-gives-a-vote`.
- `Founding.RepeatedFramesGiveNoVoteASecondTime` replays a founding to a computer on an old disk. It catches `a-founding-gives-a-vote-without-an-echo`. Its first form did not, since a computer that has just started follows no call.

**The rule as it is.** The core gives a vote to a computer whose pledge was echoed, even if its sync of the era has not ended. The founder has by then counted a majority that has synced.
