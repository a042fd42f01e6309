# failures-of-processes-go-unlisted

**Found by** models that were fixing the link between processes, and did not write it.

**How it showed.** A plant's failed `check` was not listed if the plant then died in the same step. A node without a program that exited with an error, as a sanitizer makes it do,
counted as a crash from outside, and the run passed.

**Cause.** The check went with the step's reply. Such a node's exit status was never looked at.

**Fix.** The plant sends its first failed check at once, as a node's program already did. Any node that has attached and exits with an error has failed, unless it lost the bus.

**Tests.** `test_a_failed_check_is_listed_although_the_plant_dies…`, `test_last_checks.py` and `ExitClassifier.*`.
