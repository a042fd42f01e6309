# The disk log

**Problem.** A computer writes 6,000 entries a second for an hour or more, is killed every few seconds, and must
lose no more than one block to a flipped byte. Refills arrive out of order. `SIGKILL` leaves the page cache alone,
so a plain `write` would make every unsynced entry survive and hide an early `accept`.

**Options.**

| choice | taken | not taken |
| --- | --- | --- |
| header | Every block carries the version, the era and the retention limit, 32 bytes in all. | A file header needs a second copy and a rule for choosing between them. |
| index | A summary at the end of each 1 MiB segment. Reopening an hour's disk took 8 ms. | Scanning everything: reading the same disk through took 0.9 s, at every restart. |
| unsynced writes | Kept in the process until a sync begins, so a real kill really loses them. | Writing at once and undoing it after the kill cannot cover a kill from outside. |
| the real sync | On a thread, from the start of the sync in bus time to its end. The caller paid 0.03 ms and the thread 0.29 ms. | In line, five computers would wait for the disk one after another. |

The figures are from one run of a throwaway program that wrote 108,000 batches of 200 entries through `DiskLog`.

**The price of summaries.** A summary can claim a block that has since been damaged. Reads therefore check each
block and report a short count, the newest segments are checked on opening, and a scrub covers the rest.

**Checks.** `tests/disk` flips every byte of a small log in turn, runs random writes, faults and kills against a
model, compares the bytes left by the file and memory media, and fuzzes the reader with and without mended
checksums. None of these found a bug.

**Many padded segments.** The limit on the search past damage is for one segment, and 200 padded ones took about a minute. A limit
for the whole disk would have let junk in one segment hide good blocks in the next. Instead the search jumps to the next
magic number and asks the file system where a hole ends, so its time follows the bytes really stored: 0.2 s. A hole still
counts towards the limit, so that a copy without holes reads the same.
