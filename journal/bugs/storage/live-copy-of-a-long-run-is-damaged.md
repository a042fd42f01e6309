# live-copy-of-a-long-run-is-damaged

**Found by** a tester (a model), at eebc6c1a.

**How it showed.** A file-by-file copy of a run with `--keep` was refused as damaged, in either order.

**Cause.** The run began and dropped volumes during the copy, and any missing volume was damage.

**Fix.** In a record that breaks off in its newest volume, missing volumes are a named gap. A resume's next outline keeps it.

**Left.** If `record.d` is copied first, against the manual, and the run ends before `record.kr` is, the copy looks like a finished run that has lost a volume, and is refused.

**Cost.** Opening an unfinished record lists `record.d`. A volume that is deleted from a killed run is a gap too.

**Test.** `test_volumes_that_a_copy_missed_are_a_gap`.
