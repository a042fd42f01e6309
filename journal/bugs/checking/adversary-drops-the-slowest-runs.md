# adversary-drops-the-slowest-runs

**Found by** a model tester.

**How it showed.** Four brief pauses and one cut held an attitude message of Kestrel-9 for 23.9 ms, within the bound. Started from that scenario, `kestrel adversary` found 0 µs.

**Cause.** It scored only runs that kept to the bound throughout. Here the product then excluded three computers, which left the bound. So the worse the product's reaction, the surer the run was to be dropped.

**Fix.** A run's score is what the checker holds to its deadline, whatever follows. A removal counts if the run kept to the bound while it lasted. Only the adversary's own budget of faults drops a run.

**Cost.** None. Earlier figures of the adversary leave such runs out.

**Test.** `Adversary.KeepsWhatWasWithinTheBoundOfARunThatLeavesIt`. It leaves the bound by a second crash, so that it does not depend on a bug of the product.
