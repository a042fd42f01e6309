# Runs shared what a script elsewhere wrote beside itself

**Found by** a model, by reading.

**How it showed.** A script outside the working directory that marked its first boot beside itself did so in the user's folder, and later runs found the mark.

**Cause.** Only scripts in the working directory ran from the copy.

**Fix.** Every script does, unless it is a command on the `PATH`. A compiled program still runs where its libraries are, which is the known issue `compiled-program-is-shared`.

**Test.** `test_a_script_outside_the_working_directory_shares_nothing_beside_itself`.
