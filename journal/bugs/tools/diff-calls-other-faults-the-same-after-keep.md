# diff-calls-other-faults-the-same-after-keep

**Found by** a tester (a model), at eebc6c1a.

**How it showed.** Two runs whose dropped faults differed in `frame_error_rate` were called the same.

**Cause.** The digest left out some keys of faults and of segments' lines.

**Fix.** A second sum has those. It is kept apart, so that a checkpoint of 0.6.0 can still be compared by the first.

**Left.** Nodes and streams are hashed by place, so runs that list them in another order differ by their digests, as `diff` says.

**Cost.** None.

**Test.** `test_diff_tells_dropped_faults_apart_by_any_key`.
