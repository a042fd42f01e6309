# A disk syncs before its chunks have come (open)

**Found by** a model tester of a9d2796c, of which it is a regression.

**How it showed.** On a light vehicle, accepts were late in 8 of 30 runs, and in none before.

**Cause.** From frames and reading: `Archivist::on_told` begins a sync at once, so the chunks wait for it and then need their own.

**To try.** Hurry there only if the disk already holds what is above `safe`.

**Test.** `told-disk-syncs-before-its-chunks`.
