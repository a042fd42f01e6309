# first-volume-of-another-run-is-read

**Found by** a reading of the code (a model).

**How it showed.** `history` printed another run's lines for a window in `record.d/00000000.kr`. A whole reading called that volume cut short.

**Cause.** Only a volume's outline was held against the lineage, and the first has none.

**Fix.** So is each info in an older volume.

**Cost.** None.

**Tests.** `test_another_runs_volume_is_not_taken_back`.
