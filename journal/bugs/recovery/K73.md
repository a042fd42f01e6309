# K73 (no test of two safety rules)

**Found by** a second reader of the changed tests (a model that did not write them).

**How it showed.** "A call yields to a higher era" and "a disk announces nothing beyond a hole" could be deleted from the core, and no test failed.

**Cause.** Both need an order of events that faults on the wire almost never give. The code was right.

**Fix.** Tests on the bench of [K67](../order/K67.md).

- `Founding.ACallYieldsToAHigherEra`: a backer's sync hangs until the one computer that remembers has been heard. It catches `a-call-ignores-a-higher-era`.
- `Founding.NobodyBacksACallBelowAnEraOnItsDisk` catches `a-lower-call-is-followed`.
- `Hole.ADiskAnnouncesNothingBeyondAHole`: replies are held back until a joiner has more entries than it can keep in memory, since withheld writes hide the rule until then. It catches `a-disk-announces-beyond-a-hole`.
