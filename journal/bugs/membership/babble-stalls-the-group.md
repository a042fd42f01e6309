# babble-stalls-the-group

**How it showed.** Computers of Kestrel-9 drop out and babble in turn. The group then accepts nothing for half a second, and restarts without need. That happened with 4 of 40 seeds.

**Cause.** A computer that has rejoined withholds the entries that it has not delivered, until another disk has them. The entries that it delivered afterwards waited behind those.
When its memory of the log overflowed, it gave up all of them. If every computer did so, some delivered entries reached no disk, and nothing after them could be accepted.

**Fix.** It now gives up only what came before its admission, and writes the rest. None of the 40 seeds restarts. The rules are in `log/scribe.hpp`.

**Tests.** `babble-stalls-the-group`, with those four seeds.
