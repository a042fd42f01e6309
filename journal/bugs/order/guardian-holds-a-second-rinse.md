# guardian-holds-a-second-rinse

**Found by** a test of the core's order and membership (a model that did not write the code).

**How it showed.** After a short babble had reordered one rinse, the node's next took 247 ms.

**Cause.** A rinse is the same 32 frames each time, and passed only because each pushed a later one out of the guardian's memory. Once that chain
broke, they went 8 ms apart.

**Fix.** If a rinse frame has waited half a beat and the bus has been idle, the rest come from the next of the three sets. On a bus that is never idle
it can still happen.

**Test.** `Rinse.GoesOnWithOtherFramesWhenItsOwnAreHeld` holds the frames itself. The first input lost its aim when foundings began to wait.
`test_a_rinse_that_a_babble_has_reordered_does_not_hold_up_the_next` aims it afresh, behind the real guardian. Without the fix 16 of 400 seeds rejoin late, and with it none.

**A wrong guess about that test.** It was long marked as having lost its aim. It had not: a build without the fix still failed it. A held rinse now moves on and ends during the second babble,
before the stretch in which the test looked for a hold. It now knows a hold by the other set of identifiers. A second case babbles near the end of the first rinse, where 9 of 110 seeds fail without the fix.
