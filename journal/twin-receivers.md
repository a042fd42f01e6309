# Three cures for the twin receivers

[A receiver for each cable](../experiments/twin-receivers/README.md) keeps attitude near 1.6 ms beside a cable that half works, but lets nodes keep different frames where the gates never do.
We tried the three cures that had been proposed. **The differences do not end, so the gates stay.**

The table counts the cases in which four nodes differ. None of them was recorded as misled, and the gates have none. Each search is an even sample of about 98,000 cases.

| cure | one flip, any cut, any mix of shut cables | four flips on one cable, near the frame's end |
| --- | --- | --- |
| none | 74 | 20 |
| A sender that got no acknowledgement listens for 11 more bits. | 121 | 20 |
| An objection tells one bit of the count of kept frames. | 48 | 0 |
| both | 138 | 0 |

- **Listening first makes it worse.** We did not trace why. It was meant for a computer whose links return, and that case was not run again.
- **The count's bit** lets a node that still holds the last frame keep it when an objection is about the next. In these searches all nodes count from zero together.
  A real node would have to learn the count when it starts, which is not built. The bit also changed the objection's word, and the two effects were not measured apart.
- **A parity bit at the end of arbitration** makes any two identifiers differ in at least two bits. We stood in for it by choosing the rival's identifier, and left the frame's format alone.
  With one flip and any cut, a rival that is one bit away and has the same data made nodes differ in 16 of 52,200 cases. None of 20 rivals that are two bits away did, in 52,200 cases each. Nine of those ran with the count's bit.

In the 48 cases that are left, some node has shut a cable. The gates have their roll call for a cable that is wrongly shut, and the twin receivers have none. That would be the next thing to build.
