# noise-starves-a-rejoin

**Found by** a campaign of random faults.

**How it showed.** With half of the frames destroyed on both buses, a rejoin took over 200 ms. That was 4 of the 22 failures in 2,000 runs of Kestrel-9.

**Cause.** Data alone then fills the bus, and all but the most patient outranks a snapshot, a rinse and a request to join.

**Fix.** While a node is missing and 20 of the last 64 attempts have failed, data that is not urgent waits whenever the bus has not been idle for a stall. No deadline is owed in such noise.

**Wrong guess.** Holding only the classes that yield to a refill cured none of the four: control data and life-signs fill that bus by themselves.

**Cost.** In such noise, control data waits for each rejoin.

**Test.** `test_no_seed_or_instant_brings_the_bug_back`, with `noise-starves-a-rejoin`.
