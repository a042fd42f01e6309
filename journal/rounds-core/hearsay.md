# Hearsay

**Problem.** A minority of the computers read some frame as a message of a sender that has just died. Their repeat was the
same frame as a sender's, so it passed for a second witness. `phantom_test.cpp` aims this, with 40 seeds for each setting:

| wrong deliveries, sender dead | one bus | with noise | two buses | with noise |
| --- | --- | --- | --- | --- |
| 1 of 3 misled | 1 of 19 | 4 of 19 | 6 of 19 | 6 of 20 |
| 1 of 5 | 3 of 39 | 14 of 38 | 23 of 38 | 26 of 39 |
| 2 of 5 | 16 of 39 | 20 of 38 | 24 of 38 | 28 of 39 |

A sender that is cut off gave the same, and a living one none. Every count is now 0, and no era ends.

**The rule.** A long frame has a bit that says hearsay. A vote for a new value needs each message from its sender. It replaces
"has seen an error since the stamp", "has skipped a round in the last 50 ms" and "two elections have failed".

The times below are the adversary's worst for attitude under `crashes`, in µs, over 30 searches.

| option | Kestrel-9, k=2, f=2 | k=1, f=1 | six nodes, k=1 (bound 1,798) |
| --- | --- | --- | --- |
| Before | 1,740 | 1,435 | 1,365 |
| Witnesses only, and an election drops the rest | 47,338 | 3,339 | 1,985 |
| A holder testifies when it heard the message | 3,668 | 2,249 | 1,402 |
| Computers still answer a recall, and then testify. Chosen. | 1,960 | 1,513 | 1,374 |

An election is dear, and useless if the dead sender is a computer, since it may have voted. Testimony avoids it wherever an omission hid
the frame: an error at that instant on that bus shows that this computer did not get the true frame there. It costs one frame of
about 120 µs, and only when a sender does not answer. That is less than the ballot or call which the analysis charges for its crash.
Of the same 16,000 campaign seeds, 224 failed before and 226 after, or 240 with the last changes to bridging and others made meanwhile. The load without faults is the same.

## The conflict

Take three computers. S is the sender, L leads, and B is the third. The buses are split so that B does not hear S.

1. S sends m, L proposes it, and S votes, which is a majority. S delivers m and dies. That is one crash, so L and B must deliver m.
2. S dies first. L misreads a frame of B's side as m, and proposes it. Nobody may deliver m.

L hears m in both, and S's commit can be lost in the first. B gets the same other frame in both. So they must do the same, and one run
breaks a promise. Five computers give the same whenever the misled and the silent are a majority. To avoid it, every living computer would have to
hold a message before anyone delivers it, which needs a timeout for safety. The first run needs no CRC collision, so a value that
may have been chosen is finished. An owner that is bound to one in doubt first waits a turn for further promises.

## Left open

Where both buses lack a member, some voters hear a sender only through repeats. Marked, each message would need an attestation
carried across, which such a bus has no room for. So repeats go unmarked there, for 200 ms after the last proof (without that, `two-cable-cuts` accepted a third fewer messages), and only a living sender's denial guards them.

We tried marking them all the same. In three seeds of `two-cable-cuts`, accepted messages fell from about 6,000 to 1,300 of 9,000. Two seeds then
broke Recovery, and one of them also ended messages `unknown`. Those need only two cuts, where the unmarked repeat also needs a dead sender, three flips and a CRC collision.

**Wrong guesses.** I took computers' answers to a recall for useless, since an owner cannot propose hearsay. Without them the bidders
mistook the leader's wait for its death. And one list of errors for both buses was flushed by a bus that died.
