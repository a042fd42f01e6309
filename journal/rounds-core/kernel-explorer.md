# Exploring the kernel

**Problem.** The first core was checked by two Spin models, which nothing tied to the code. They found six holes in the
design (`protocol-bugs.md`), but could not have noticed a slip in the C++, and described frames that no longer exist.
The kernel is small and pure enough to be explored as it is, so the models are gone.

**Shape.** The network is the set of everything ever said. Computers and messages are numbered as they are first seen,
so a state is 148 bytes. Each step copies one computer to a bench, calls the real code, and numbers the result. The
search is breadth first, so that a counterexample is short enough to read.

**Making it fit.**

| reduction | example | states before | after |
| --- | --- | --- | --- |
| Promises and standings are heard just before use, and votes by one ideal listener | 3 computers, 1 round | 1,848,199 with 3 ballots | 66,106 with 4 |
| So is a proposal that gets no vote | 5 computers, 3 ballots | 1,710,932 | 795,824 |
| Only two computers call or restart | 5 computers, 2 calls, 1 disk | not done in 20 s | 303,781 |

The first two lean on how the kernel is written, so two small worlds run `--stepwise`, without them.

**What it found.** Nothing in `Voter`. In `Eras`, four ways to found an era twice or below a running one, each in
at most 11 steps. Taking any fix out again is one of the broken rules in the tests, except the first, where the test takes out the whole skip.

| flaw | fix |
| --- | --- |
| A caller with an empty disk took a stale standing for a present computer, and did not skip the numbers that might be hidden. | It skips whenever some disks, but not all, are blank. |
| A backer's disk was rolled back, or another was emptied, between the call and the founding. | A call is void once its founder hears of a higher era, or of a blank disk that it did not allow for. |
| A founder that lost its disk called the same number again, and counted the old backings. | A backing names the caller's nonce. |
| An empty disk backed a stale call, restarted, and then passed for a whole one. | A blank disk does not record its backing. |

**Wrong guesses.**

- "No era is founded below an earlier one" cannot hold as it stands: a delayed backing lets a founder finish an old call
  with no fault at all. That era has no voters, so the property is stated for calls made after the earlier founding,
  and a second one says that an outranked era decides nothing new.
- Two rules that looked essential gave no counterexample when broken. An owner that proposes twice in a ballot is bound
  by its own vote, and a vote that outlives its era still meets every later majority.
