# campaign-crashes-shrinking-a-chain

**Found by** a model that did not write the code, at 59ef98c9.

**How it showed.** A campaign on a vehicle with a `[[chain]]` died while shrinking, or saved a chain of other streams.

**Cause.** Streams were erased without renumbering the chains.

**Fix.** A chain goes with any of its streams, and the others are renumbered. **Cost.** None.

**Test.** `Shrink.KeepsEachChainWithItsOwnStreams`.
