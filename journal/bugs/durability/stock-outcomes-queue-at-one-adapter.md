# stock-outcomes-queue-at-one-adapter (open)

**Found by** `campaign --stock`, seed 626210307. A model traced it, from the frames alone.

**How it showed.** A carry near the end of a run excludes most of 56 nodes, with two of the three computers. All are back within 0.4 s, but some of their messages end as `unknown` when the run's last second is over.

**Cause.** Each node asks for its own outcomes, and the two computers ask for what they have missed. Most of those pages come from the computer that carried, whose adapter of 2 ms sends about 350 parts a second.
It was still sending them when `Node::stop` gave the outcomes up.

**Cure to try.** Serve the computers' mends before the inquiries, since every `accept` waits for them, and the mended computers could then share the rest.

**Test.** None yet. A later change on the wire spared the shrunk run, at all of 40 tries. Cutting 40 sensors off near the end did not show it either.
