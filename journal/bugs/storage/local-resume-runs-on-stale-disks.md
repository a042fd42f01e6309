# local-resume-runs-on-stale-disks

**Found by** a tester of the tools (a model), at b8ef1beb.

**How it showed.** A running vehicle's folder was copied, the disks a second before the record. `run --resume` on the copy founded an era, and only its verdict said that accepted messages were gone. `bus --resume` refused it.

**Cause.** A local resume asked only for the first accept of the last part, as if only gathered disks could be copies.

**Fix.** It asks for the last one too. The manual says to copy a vehicle that is stopped. A run of 0.4.0 keeps the old rule, since its syncs could be put off, and it must resume after a real power loss.

**Cost.** Such a copy cannot be resumed. It still opens.

**Test.** `test_local_disks_that_were_copied_before_the_record_are_refused`.
