# vetoes-after-a-mended-cut-bar-the-beats

**Found by** a campaign of random faults.

**How it showed.** One cut that parted most of Kestrel-9's nodes from the majority excluded a healthy computer as it was mended. Or it made a removal late.

**Cause.** Forty nodes came back with another log, and their vetoes kept the beats off the bus for over 6 ms. A spare whose vouch had gone just before took that for a vouch in vain, and stood.

**Fix.** A run of vetoes counts as a jam, so no timeout runs in it. And after six vetoes, a computer whose log has been confirmed past theirs sends a *waiver*. It names the senders of that log's open frames,
and the others take their vetoes back. Those could have stopped nothing.

**Rejected.** A node that has long been away could stay silent by itself. But it cannot tell a cut from a pause of the computers, after which its veto matters.

**Wrong guess.** At first the waiver did not prolong the readers' wait for the next veto, although it takes that veto's turn. `Misread.NoTripleThatPassesTheCrcIsDeliveredOnKestrel9` caught the wrong bytes.

**Test.** `test_no_seed_or_instant_brings_the_bug_back`, with `split-excludes-a-healthy-node` and `removal-after-a-mended-cut`.
