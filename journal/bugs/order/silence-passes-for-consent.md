# silence-passes-for-consent (open)

**Found by** a model tester, as two rows of the manual that had no test.

**How it showed.** A frame that most computers misread as the next of a node that had just crashed was delivered in 40 of 40 tries. So was one whose sender a split of 0.2 ms kept from the round's two vouches.

**Cause.** Readers deliver unless a sender objects. A dead node cannot, and one that has heard no vouch sees no reason to.

**A cure that is not yet in the product.** Where the plan has room, each message ends with its sender's [consent](../../consent.md). Neither run then delivers anything wrong, or breaks any other promise.

That leaves vehicles without room, such as Kestrel-9, as they are.

**Tests.** `read-as-a-crashed-nodes` and `split-hides-two-vouches` are expected failures of `test_no_try_delivers_wrong_bytes`.
