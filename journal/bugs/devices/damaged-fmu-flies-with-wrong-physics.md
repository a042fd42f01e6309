# damaged-fmu-flies-with-wrong-physics

**Found by** a tester (a model), at eebc6c1a. Its input is `shared/bugs/damaged-fmu-flies-with-wrong-physics`.

**How it showed.** An FMU with one flipped bit, or one that did not fit in the temporary folder, flew with another thrust and passed.

**Cause.** The FMI Library does not pass on a bad CRC or a failed write.

**Fix.** libzip unpacks it, and every read and write is checked. A member outside the folder is refused, backslashes count as slashes, and every file may be executed, so an FMU's own programs run.

**Cost.** A new dependency. minizip is smaller, but Debian's has the same soname as the other version that the FMI Library loads.

**Test.** `test_a_damaged_member_is_refused`, `test_a_member_that_cannot_be_written_whole_is_refused`, `test_nothing_is_unpacked_outside_its_folder`, `test_an_fmu_can_run_its_own_program`.
