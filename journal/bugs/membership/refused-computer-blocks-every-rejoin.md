# refused-computer-blocks-every-rejoin

**Found by** a tester of the running system (a model that did not write the code).

**How it showed.** Beside a computer built for other nodes, a restarted thruster took over a second to rejoin, or never did.

**Cause.** That computer said hello every 2 ms. A hello at an unknown identifier was put down to seat 0, so joiners took their snapshot's server to
have restarted.

**Fix.** A hello that does not fit the plan's fingerprint is dropped. A computer that has met another plan's group is silent while that works. The
rejoin takes 13 ms.

**Test.** `OtherPlan.ARefusedComputersHellosEndNobodysSnapshot`.
