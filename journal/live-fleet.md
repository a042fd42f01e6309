# Looking into a live fleet

`status` on a fleet's folder hung until the fleet ended: the fleet held the folder's socket as a lock, and never read it.

**Asking each vehicle** was not built. On one core, 20 vehicles take turns of 80 ms, so a round of answers takes 1.6 s,
and one whose program hangs or whose bus is stopped would hold up the rest. **A board in a mapped file** would need no
process to answer, but a paced vehicle could then wait for the disk.

So each vehicle publishes a few figures in the memory that it already shared with the fleet, and the fleet answers from
that. Vehicles that have ended are read from their folders by the client, which therefore works after the end too.
Shards may share a folder, so each listens under its own ledger's name.

`inject` must reach the vehicle itself. One that waits for a core now looks for requests every 150 ms, and the client asks
all at once.

Twenty Kestrel-9 vehicles, the client on the same cores, the slowest of 28 to 60 calls from the start on:

| fleet | `status` | `inject --vehicle all` |
| --- | --- | --- |
| 1 core | 0.26 s | 0.32 s |
| 1 core, in process | 0.21 s | 0.43 s |
| 2 cores, paced | 0.11 s | 0.33 s |
| 6 cores, paced, 12 at once | 0.06 s | 0.15 s |
